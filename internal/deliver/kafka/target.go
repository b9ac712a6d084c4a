package kafka

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Target is a parsed kafka://[USER@]BROKERS/TOPIC[?OPTIONS].
type Target struct {
	brokers       []string
	topic         string
	name          string // the transactional id, and the key of the place
	user          string
	mechanism     string // a key of mechanisms, if there is a user
	tls, insecure bool
	ca, cert, key string // files
}

var (
	// shape divides a target. Package url refuses some lists of brokers, such as those with IPv6 addresses.
	shape   = regexp.MustCompile(`^(?i:kafka)://(?:([^/?]*)@)?([^/?@]+)/([\w.-]{1,230})(?:\?(.*))?$`)
	options = []string{"tls", "ca", "cert", "key", "sasl", "transactional-id"}

	mechanisms = map[string]func(user, password string) sasl.Mechanism{
		"plain":         func(u, p string) sasl.Mechanism { return plain.Auth{User: u, Pass: p}.AsMechanism() },
		"scram-sha-256": func(u, p string) sasl.Mechanism { return scram.Auth{User: u, Pass: p}.AsSha256Mechanism() },
		"scram-sha-512": func(u, p string) sasl.Mechanism { return scram.Auth{User: u, Pass: p}.AsSha512Mechanism() },
	}
)

// ParseURL checks a target. Unless insecure, brokers other than loopback need TLS.
// Its errors never quote the URL, in case a password was put there.
func ParseURL(text string, insecure bool) (*Target, error) {
	parts := shape.FindStringSubmatch(text)
	if parts == nil {
		return nil, errors.New("this is not kafka://BROKERS/TOPIC, such as kafka://a:9092,b:9092/bills")
	}
	if strings.Contains(parts[1], ":") {
		return nil, errors.New("put Kafka's password in --secret-file or $PLIMSOLL_SECRET, and not in the URL")
	}
	user, err := url.PathUnescape(parts[1])
	if err != nil {
		return nil, errors.New("the user has a % that begins no escape")
	}
	t := &Target{insecure: insecure, user: user, brokers: strings.Split(parts[2], ","), topic: parts[3]}
	if err := t.setOptions(parts[4]); err != nil {
		return nil, err
	}
	for i, broker := range t.brokers {
		host, port, _ := net.SplitHostPort(broker) // an error leaves the port empty
		if _, err := strconv.ParseUint(port, 10, 16); err != nil || host == "" {
			return nil, fmt.Errorf("broker %d is not host:port", i+1)
		}
		if t.allow(broker) != nil { // whose error would quote the URL
			return nil, errors.New("brokers other than loopback need ?tls=true, or else --insecure")
		}
	}
	return t, nil
}

func (t *Target) setOptions(rawQuery string) error {
	unknown := fmt.Errorf("the options after ? are %s, each as NAME=VALUE and at most once", strings.Join(options, ", "))
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return unknown
	}
	for name, values := range query {
		if !slices.Contains(options, name) || len(values) > 1 || values[0] == "" {
			return unknown
		}
	}
	t.name = cmp.Or(query.Get("transactional-id"), "plimsoll-deliver-"+t.topic)
	t.mechanism = strings.ToLower(query.Get("sasl"))
	t.ca, t.cert, t.key = query.Get("ca"), query.Get("cert"), query.Get("key")
	hasFiles := t.ca != "" || t.cert != ""
	t.tls, err = strconv.ParseBool(cmp.Or(query.Get("tls"), strconv.FormatBool(hasFiles)))
	switch {
	case err != nil || hasFiles && !t.tls:
		return errors.New("tls must be true or false, and true beside ca or cert")
	case (t.cert == "") != (t.key == ""):
		return errors.New("cert and key go together")
	case t.user == "" && t.mechanism != "":
		return errors.New("sasl needs a user, as in kafka://USER@BROKERS/TOPIC")
	case t.user != "" && mechanisms[t.mechanism] == nil:
		return errors.New("a user needs sasl=plain, sasl=scram-sha-256 or sasl=scram-sha-512")
	}
	return nil
}

// placeTopic is the compacted topic that keeps the place. A consumer group's offsets would expire after a week without a commit.
func (t *Target) placeTopic() string { return t.topic + ".plimsoll-place" }

// connection returns the options that every client of the brokers needs.
func (t *Target) connection(password string) ([]kgo.Opt, error) {
	opts := []kgo.Opt{kgo.SeedBrokers(t.brokers...), kgo.ClientID("plimsoll-deliver")}
	if t.user != "" {
		if password == "" {
			return nil, errors.New("the Kafka user needs a password, in --secret-file or $PLIMSOLL_SECRET")
		}
		opts = append(opts, kgo.SASL(mechanisms[t.mechanism](t.user, password)))
	}
	if !t.tls {
		return append(opts, kgo.Dialer(t.dialInTheClear)), nil
	}
	config, err := t.tlsConfig()
	return append(opts, kgo.DialTLSConfig(config)), err
}

// allow refuses a broker that would be sent the password or the bills in the clear. Brokers name each other, so the URL does not show them all.
func (t *Target) allow(broker string) error {
	if t.tls || t.insecure || link.IsLoopback(broker) {
		return nil
	}
	return fmt.Errorf("the Kafka cluster has a broker at %s, and brokers other than loopback need ?tls=true, or else --insecure", broker)
}

func (t *Target) dialInTheClear(ctx context.Context, network, broker string) (net.Conn, error) {
	if err := t.allow(broker); err != nil {
		return nil, err
	}
	return (&net.Dialer{Timeout: 10 * time.Second}).DialContext(ctx, network, broker)
}

func (t *Target) tlsConfig() (*tls.Config, error) {
	config := &tls.Config{}
	if t.ca != "" {
		text, err := os.ReadFile(t.ca)
		if err != nil {
			return nil, fmt.Errorf("reading Kafka's CA: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("reading Kafka's CA: %s has no certificate in PEM", t.ca)
		}
	}
	if t.cert != "" {
		pair, err := tls.LoadX509KeyPair(t.cert, t.key)
		if err != nil {
			return nil, fmt.Errorf("reading the certificate for Kafka: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}
