package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
)

type hostListCmd struct {
	Prefix       string        `help:"Only hosts whose names start with this." placeholder:"TEXT"`
	State        []cell.State  `enum:"live,fenced,retired,lost,dropped" default:"live,fenced" help:"Only epochs in these states, of live, fenced, retired, lost and dropped."`
	Reason       []cell.Reason `enum:"healthy,unreachable,backlog,hold,clock,fenced,forked,damaged" help:"Only epochs with one of these reasons, as status gives them."`
	Away         bool          `help:"Only epochs that are not connected."`
	AgentVersion string        `help:"Only connected hosts that run this release." placeholder:"VERSION"`
	Names        bool          `xor:"form" help:"Print only HOST/EPOCH, as retire and declare-lost read it with --from."`
	JSON         bool          `xor:"form" name:"json" help:"Print JSON."`
	storeFlags
}

func (l *hostListCmd) Run(ctx context.Context, c *console) error {
	hosts, err := l.listHosts(ctx, c, l.Prefix, l.State...)
	if err != nil {
		return err
	}
	hosts = slices.DeleteFunc(hosts, l.leavesOut)
	switch {
	case l.JSON:
		return c.JSON(hosts)
	case !l.Names:
		return printHosts(c.Out, hosts)
	}
	var names strings.Builder
	for _, h := range hosts {
		fmt.Fprintln(&names, h.Producer)
	}
	_, err = io.WriteString(c.Out, names.String())
	return err
}

func (l *hostListCmd) leavesOut(h cell.Host) bool {
	return l.Away && h.Connected ||
		len(l.Reason) > 0 && !slices.Contains(l.Reason, h.Reason) ||
		l.AgentVersion != "" && h.AgentVersion != l.AgentVersion
}

// listHosts returns the epochs of the hosts with a prefix, by name. With no states, it returns those in any.
func (f *storeFlags) listHosts(ctx context.Context, c *console, prefix string, states ...cell.State) ([]cell.Host, error) {
	query := url.Values{"prefix": {prefix}, "limit": {"10000"}}
	for _, state := range states {
		query.Add("state", string(state))
	}
	hosts := []cell.Host{}
	for {
		var page cell.HostPage
		if err := f.call(ctx, c, http.MethodGet, "/v1/hosts?"+query.Encode(), nil, &page); err != nil {
			return nil, err
		}
		hosts = append(hosts, page.Hosts...)
		if page.Next == "" {
			return hosts, nil
		}
		query.Set("after", page.Next)
	}
}

func printHosts(out io.Writer, hosts []cell.Host) error {
	return printTable(out, func(table io.Writer) {
		fmt.Fprint(table, "HOST\tEPOCH\tSTATE\tCONNECTED\tLANDED\tBOUND\tREASON\tVERSION\n")
		for _, h := range hosts {
			connected := "no"
			if h.Connected {
				connected = "yes"
			}
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%d\t%s\t%s\t%s\n",
				h.Host, h.Epoch, h.State, connected, h.LandedSeq, h.Bound, cmp.Or(h.Reason, "-"), cmp.Or(harmless(h.AgentVersion), "-"))
		}
	})
}
