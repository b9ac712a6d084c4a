package dbconn

import (
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestLibpqsSettingsOfTCPReachTheSocket(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	config := testkit.Must(parsePostgres("host=127.0.0.1 keepalives_idle=31 keepalives_interval=6 keepalives_count=4 tcp_user_timeout=9000"))
	conn := testkit.Must(config.DialFunc(t.Context(), "tcp", listener.Addr().String()))
	defer conn.Close()
	testkit.Check(t, testkit.Must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		for option, want := range map[int]int{unix.TCP_KEEPIDLE: 31, unix.TCP_KEEPINTVL: 6, unix.TCP_KEEPCNT: 4, unix.TCP_USER_TIMEOUT: 9000} {
			if got := testkit.Must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, option)); got != want {
				t.Errorf("option %d is %d, want %d", option, got, want)
			}
		}
	}))
}

func TestALibpqSettingThatIsNotHonouredIsRefusedByName(t *testing.T) {
	for _, setting := range []string{"hostaddr=10.0.0.1", "gssencmode=require", "requirepeer=postgres", "requiressl=1", "load_balance_hosts=random",
		"keepalives_idle=30s", "sslcrl=/absent", "sslcrldir=/absent", "ssl_min_protocol_version=1.3"} {
		name, value, _ := strings.Cut(setting, "=")
		refused := func(t *testing.T, dsn string) {
			if err := CheckDSN(dsn); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("%s gives %v", dsn, err)
			}
		}
		refused(t, "postgres://127.0.0.1/b?"+setting)
		refused(t, "host=127.0.0.1 "+setting)
		if name != "keepalives_idle" { // which has no variable
			t.Run(name, func(t *testing.T) {
				t.Setenv("PG"+strings.ToUpper(strings.ReplaceAll(name, "_", "")), value)
				refused(t, "postgres://127.0.0.1/b")
			})
		}
	}
}
