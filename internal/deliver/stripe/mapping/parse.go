package mapping

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
	"github.com/larchpoint/plimsoll/internal/format/yamldoc"
)

const longestGrace = 72 * time.Hour // the most that Stripe lets an account set

var (
	customerForm  = regexp.MustCompile(`^(cus_[\w-]+|unbilled)$`)
	amountForm    = regexp.MustCompile(`^(running_us|vcpu_milli_us|memory_mib_us|(sizes_us|values)\..+)$`)
	eventNameForm = regexp.MustCompile(`^.{1,100}$`)
	prefixForm    = regexp.MustCompile(`^[\w-]{1,32}$`)
	lateForm      = regexp.MustCompile(`^(list|next_invoice)$`)
)

// Parse reads a mapping file. An error names the line of the first mistake.
func Parse(text []byte) (*Mapping, error) {
	root, err := yamldoc.Only(text)
	if err != nil {
		return nil, err
	}
	if root == nil {
		return nil, errors.New("line 1: the file is empty, and needs `customers` and `meters`")
	}
	m := &Mapping{Customers: map[string]string{}, Settled: map[string]bool{}, AsListed: map[string]bool{}, Grace: time.Hour, Prefix: "plimsoll"}
	var late string
	err = readFields(root, map[string]reader{
		"customers": func(node *yaml.Node) error { return eachPair(node, m.readCustomer) },
		"meters":    listOf(m.readMeter),
		"unbilled":  listOf(m.readUnbilled),
		"from":      moment(&m.From),
		"grace":     m.readGrace,
		"late":      matching(&late, lateForm, "`list` or `next_invoice`"),
		"rate":      whole(&m.Rate, 1, 100_000),
		"prefix":    matching(&m.Prefix, prefixForm, "1 to 32 letters, digits, hyphens or underscores"),
		"settled":   idSet(m.Settled),

		"send_as_listed":   idSet(m.AsListed),
		"recover":          moment(&m.Recover),
		"send_differences": moment(&m.SendDifferences),
		"other_database":   moment(&m.OtherDatabase),
	})
	if err != nil {
		return nil, err
	}
	if len(m.Meters) == 0 {
		return nil, mistake(root, "the file has no `meters`, so nothing would be sent")
	}
	m.NextInvoice = late == "next_invoice"
	return m, nil
}

func (m *Mapping) readCustomer(tenant, node *yaml.Node) error {
	var customer string
	err := matching(&customer, customerForm, "a customer's id, which begins with cus_, or `unbilled`")(node)
	if customer == "unbilled" {
		customer = ""
	}
	m.Customers[tenant.Value] = customer
	return err
}

// read takes a selector's keys from a node, and gives its other keys to the readers in fields.
func (s *Selector) read(node *yaml.Node, fields map[string]reader) error {
	s.Where = map[string][]string{}
	fields["amount"] = matching(&s.Amount, amountForm, "running_us, vcpu_milli_us, memory_mib_us, sizes_us.NAME or values.NAME")
	fields["where"] = func(where *yaml.Node) error { return eachPair(where, s.readCondition) }
	fields["from"], fields["until"] = moment(&s.From), moment(&s.Until)
	switch err := readFields(node, fields); {
	case err != nil:
		return err
	case s.Amount == "":
		return mistake(node, "`amount` is missing")
	case !s.inForce(s.From):
		return mistake(node, "`until` must be after `from`")
	}
	return nil
}

func (s *Selector) readCondition(dimension, node *yaml.Node) error {
	var allowed []string
	if err := texts(&allowed)(node); err != nil {
		return err
	}
	if len(allowed) == 0 {
		return mistake(dimension, `%q needs a value, or "" for lines without that dimension`, dimension.Value)
	}
	s.Where[dimension.Value] = allowed
	return nil
}

func (m *Mapping) readUnbilled(node *yaml.Node) error {
	var s Selector
	err := s.read(node, map[string]reader{})
	m.Unbilled = append(m.Unbilled, s)
	return err
}

func (m *Mapping) readMeter(node *yaml.Node) error {
	meter := Meter{Line: node.Line}
	var unit, decimals *yaml.Node
	err := meter.read(node, map[string]reader{
		"event_name": matching(&meter.EventName, eventNameForm, "the event name of a meter in Stripe, of at most 100 characters"),
		"unit":       later(&unit),
		"decimals":   later(&decimals),
		"dimensions": texts(&meter.Dimensions),
	})
	earlier := slices.IndexFunc(m.Meters, func(other Meter) bool {
		return other.EventName == meter.EventName && (other.inForce(meter.From) || meter.inForce(other.From))
	})
	switch {
	case err != nil:
		return err
	case meter.EventName == "":
		return mistake(node, "`event_name` is missing")
	case earlier >= 0:
		return mistake(node, "the meter %q is already mapped on line %d: give one entry an `until`, and the next a `from`", meter.EventName, m.Meters[earlier].Line)
	case isWildcard(meter.Amount):
		return mistake(node, "a meter takes one amount: %s is only for `unbilled`", meter.Amount)
	case unit == nil:
		return mistake(node, "`unit` is missing: give a time such as 1h, or for values.NAME a count such as 1000")
	}
	meter.Unit.Size, err = unitSize(meter.Amount, unit)
	if err != nil {
		return err
	}
	meter.Unit.Decimals = quantity.ExactDecimals(meter.Unit.Size)
	if decimals != nil {
		err = whole(&meter.Unit.Decimals, 0, meter.Unit.Decimals)(decimals)
	}
	m.Meters = append(m.Meters, meter)
	return err
}

// unitSize returns how much of an amount makes one unit.
func unitSize(amount string, node *yaml.Node) (int64, error) {
	if strings.HasPrefix(amount, ValuePrefix) {
		count, err := strconv.ParseInt(node.Value, 10, 64)
		if err != nil || count < 1 {
			return 0, mistake(node, "%s is a count, so its unit is a whole number above 0, such as 1000", amount)
		}
		return count, nil
	}
	length, err := time.ParseDuration(node.Value)
	if err != nil || length <= 0 || length%time.Microsecond != 0 {
		return 0, mistake(node, "%s is in microseconds, so its unit is a time, such as 1s or 1h", amount)
	}
	return length.Microseconds(), nil
}

func moment(into *time.Time) reader {
	return func(node *yaml.Node) (err error) {
		for _, layout := range []string{time.DateOnly, time.RFC3339} {
			if *into, err = time.Parse(layout, node.Value); err == nil {
				return nil
			}
		}
		return mistake(node, "expected a date or a time, such as 2027-01-01 or 2027-01-01T10:00:00Z")
	}
}

func (m *Mapping) readGrace(node *yaml.Node) error {
	grace, err := time.ParseDuration(node.Value)
	if err != nil || grace < 0 || grace > longestGrace {
		return mistake(node, "expected the account's invoice finalization grace period, from 0s to 72h")
	}
	m.Grace = grace
	return nil
}
