package outbox

import "github.com/larchpoint/plimsoll/internal/deliver/stripe/witness"

// Standing says whether the state knows all that was sent. Its times are in seconds since 1970, or 0.
type Standing struct {
	witness.Mark           // the latest that this state has made, or has stopped for
	StoppedAt        int64 // when another state was noticed, until a person has answered
	WitnessedThrough int64 // that state's Mark.Through, if the witness showed it
	LostBefore       int64 // a lost state may have sent the windows that had ended by then
}

func (s *Standing) facts() map[string]*int64 {
	return map[string]*int64{
		"serial": &s.Serial, "sent_through": &s.Through, "stopped_at": &s.StoppedAt, "witnessed_through": &s.WitnessedThrough, "lost_before": &s.LostBefore,
	}
}

// Standing returns what PutStanding saved.
func (t *Tx) Standing() (s Standing, err error) {
	for name, field := range s.facts() {
		if _, err := t.scan([]any{field}, "SELECT value FROM stripe_facts WHERE name = ?", name); err != nil {
			return s, err
		}
	}
	return s, nil
}

// PutStanding saves s.
func (t *Tx) PutStanding(s Standing) error {
	for name, field := range s.facts() {
		if err := t.exec("INSERT OR REPLACE INTO stripe_facts VALUES (?, ?)", name, *field); err != nil {
			return err
		}
	}
	return nil
}

const afterPrefix = len("-") + 32 // the length of the rest of an identifier

// LastSentPrefix returns the prefix of the newest sent event's identifier, or "".
func (t *Tx) LastSentPrefix() (prefix string, err error) {
	const query = "SELECT substr(identifier, 1, length(identifier) - ?) FROM stripe_events WHERE sent AND identifier <> '' ORDER BY number DESC LIMIT 1"
	_, err = t.scan([]any{&prefix}, query, afterPrefix)
	return prefix, err
}

// PrefixUntried gives another prefix to the identifiers of the events that Stripe cannot have.
func (t *Tx) PrefixUntried(prefix string) error {
	return t.exec("UPDATE stripe_events SET identifier = ? || substr(identifier, ?) WHERE NOT sent AND tried = 0", prefix, -afterPrefix)
}
