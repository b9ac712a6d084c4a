package cell

// Cause says exactly what holds a producer back. Each belongs to one Reason and has one remedy.
// A healthy producer has none, unless its cell waits for an operator. Later releases may add more.
type Cause string

// The causes, by their reasons.
const (
	// Healthy
	CauseRecoveryUnconfirmed Cause = "recovery_unconfirmed"

	// Unreachable
	CauseAbsent             Cause = "absent"
	CauseCertificateExpired Cause = "certificate_expired"
	CauseRefused            Cause = "refused"
	CauseNotArriving        Cause = "not_arriving"

	// Backlog
	CauseBacklog            Cause = "backlog"
	CauseAwaitsConfirmation Cause = "awaits_confirmation"
	CauseAwaitsWatermark    Cause = "awaits_watermark"
	CauseAwaitsBiller       Cause = "awaits_biller"
	CauseAwaitsRetries      Cause = "awaits_retries"
	CauseSlowLink           Cause = "slow_link"
	CauseHostDescriptors    Cause = "host_descriptors"
	CauseStoreFull          Cause = "store_full"
	CauseStoreSlow          Cause = "store_slow"
	CauseStoreBusy          Cause = "store_busy"
	CauseHostDisk           Cause = "host_disk"

	// Hold
	CauseHold Cause = "hold"

	// Clock
	CauseHostClock      Cause = "host_clock"
	CauseTimeUnknown    Cause = "time_unknown"
	CauseCellClock      Cause = "cell_clock"
	CauseWatermarkAhead Cause = "watermark_ahead"

	// Fenced
	CauseFenced Cause = "fenced"

	// Forked
	CauseForked Cause = "forked"

	// Damaged
	CauseDamaged Cause = "damaged"
)

// Trouble is a fault of the whole cell, which no producer need show.
type Trouble struct {
	Cause  Cause  `json:"cause"`
	Detail string `json:"detail"`
	Remedy string `json:"remedy"`
}
