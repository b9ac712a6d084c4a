package stall

import (
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// explanation is what an operator is told about one cause.
type explanation struct {
	reason cell.Reason
	// detail replaces the host's own description of its trouble, unless detail is empty.
	detail string
	// remedy is a template. {adopt}, {lose} and {confirm} stand for commands, {store} for the flag
	// that names the replicas, and {readers} for advice about the readers that pin retention.
	remedy string
}

const (
	bringBack     = "bring the host's agent back, or land its journal with {adopt}; only if its disk is destroyed, run {lose}"
	landOldDisk   = "the host has gone on with another journal, which does not land this one: land this epoch's with {adopt}; only if its disk is destroyed, run {lose}"
	startSurvivor = "the replica from which the cell was recovered has these events: start it, and wait while it leads and lands them; failing that, "
	acceptClocks  = "if the replicas' are right and the stall goes on, run `plimsoll cell accept-clocks {store}`"
	thenConfirm   = "once every host has reconnected or been adopted again, run {confirm}; if it still waits, run the command that it gives"
	checkReplicas = "check the replicas' cores, disks and links"
)

var explanations = map[cell.Cause]explanation{
	"": {reason: cell.Healthy},
	cell.CauseRecoveryUnconfirmed: {
		reason: cell.Healthy,
		remedy: "the cell was recovered; once every host has reconnected or been adopted, run {confirm}",
	},
	cell.CauseAbsent: {reason: cell.Unreachable, remedy: bringBack},
	cell.CauseCertificateExpired: {
		reason: cell.Unreachable,
		remedy: "its agent is running: renew its certificate with `plimsoll certs issue`, and replace the files in its --tls-dir; if it has --join, start the signer and read the agent's log",
	},
	cell.CauseRefused: {
		reason: cell.Unreachable,
		remedy: "its agent is running: mend what the refusal names, and it reconnects by itself",
	},
	cell.CauseNotArriving: {
		reason: cell.Unreachable,
		detail: "it is connected, but its bounds do not arrive: its link or the leader's may be overloaded",
		remedy: "check the host's cores and link, and the leader's",
	},
	cell.CauseBacklog: {reason: cell.Backlog, remedy: "wait for the backlog to land"},
	cell.CauseAwaitsConfirmation: {
		reason: cell.Backlog,
		remedy: "run `plimsoll cell recover --bills DB {store} --replica SURVIVOR`; without that record, declare the host lost if it had been before the recovery, " +
			"or if a copy of its journal had shipped in its place; " + thenConfirm,
	},
	cell.CauseAwaitsRetries: {
		reason: cell.Backlog,
		detail: "it has just started or filled its journal, and gives its callers a few seconds to retry",
		remedy: "wait",
	},
	cell.CauseSlowLink: {
		reason: cell.Backlog,
		detail: "its events are arriving, slowly",
		remedy: "wait for them to land, or give the host a faster link",
	},
	cell.CauseHostDescriptors: {reason: cell.Backlog, remedy: "raise the agent's limit on open files, or close what holds them"},
	cell.CauseStoreFull: {
		reason: cell.Backlog,
		detail: "the store is too full to take its events",
		remedy: "{readers}give the replicas more disk or a higher --max-bytes; a lower --retain frees only sealed windows",
	},
	cell.CauseAwaitsWatermark: {
		reason: cell.Backlog,
		detail: "its events wait, to leave room for those of the hosts that are further behind",
		remedy: "end the stall of the host with the lowest bound, or give the replicas more room",
	},
	cell.CauseAwaitsBiller: {
		reason: cell.Backlog,
		detail: "its backlog waits for a biller at the cutoff to bill what has landed",
		remedy: "wait; if no window closes, read the biller's log. A biller that bills nothing lets the backlog go after two minutes",
	},
	cell.CauseStoreSlow: {reason: cell.Backlog, detail: "the followers are slow to take the leader's entries", remedy: checkReplicas},
	cell.CauseStoreBusy: {reason: cell.Backlog, detail: "its events wait in the leader's queue", remedy: checkReplicas},
	cell.CauseHold:      {reason: cell.Hold, remedy: "wait for the hold to end or expire, or delete it: GET /v1/holds on the host's agent lists them"},
	cell.CauseHostClock: {reason: cell.Clock, remedy: "correct the host's clock"},
	cell.CauseFenced:    {reason: cell.Fenced, remedy: bringBack},
	cell.CauseTimeUnknown: {
		reason: cell.Clock,
		remedy: "correct whichever clocks are wrong, the host's or the replicas'; " + acceptClocks,
	},
	cell.CauseCellClock: {reason: cell.Clock, remedy: "correct the replicas' clocks; " + acceptClocks},
	cell.CauseWatermarkAhead: {
		reason: cell.Clock,
		detail: "the watermark is ahead of the cell clock",
		remedy: "if the replicas' clocks are slow, correct them; if they are right, windows have closed early, and events are moved until the time catches up",
	},
	cell.CauseHostDisk: {reason: cell.Backlog, remedy: "check the disk that holds the host's journal"},
	cell.CauseForked: {
		reason: cell.Forked,
		remedy: "if another copy of the journal exists, land it with {adopt}; if none does, run {lose}",
	},
	cell.CauseDamaged: {
		reason: cell.Damaged,
		remedy: "if an intact copy of the journal exists, land it with {adopt}; if none does, run {lose}",
	},
}

// trouble is what the leader makes of a host's report.
type trouble struct {
	cause cell.Cause
	// stops is true if the host can land no event during the trouble. If stops is false, a backlog,
	// a full store or a fence is named in preference to the trouble.
	stops bool
}

var troubles = map[wire.Trouble]trouble{
	wire.Trouble_TROUBLE_HOLD:         {cause: cell.CauseHold},
	wire.Trouble_TROUBLE_CLOCK:        {cause: cell.CauseHostClock},
	wire.Trouble_TROUBLE_TIME_UNKNOWN: {cause: cell.CauseTimeUnknown, stops: true},
	wire.Trouble_TROUBLE_DISK:         {cause: cell.CauseHostDisk, stops: true},
	wire.Trouble_TROUBLE_UNCONFIRMED:  {cause: cell.CauseAwaitsConfirmation, stops: true},
	wire.Trouble_TROUBLE_DESCRIPTORS:  {cause: cell.CauseHostDescriptors, stops: true},
	wire.Trouble_TROUBLE_DAMAGED:      {cause: cell.CauseDamaged, stops: true},
}

// blame sets a holder's cause, and the reason and detail that go with that cause.
func blame(h *cell.Holder, cause cell.Cause) {
	e := explanations[cause]
	h.Cause, h.Reason = cause, e.reason
	if e.detail != "" {
		h.Detail = e.detail
	}
}

// confirmCommand spells out the command that confirms a recovery. The command requires --replica, but
// any replica will do, since the request goes to the leader.
func confirmCommand(replicas []string) string {
	store := strings.Join(replicas, ",")
	first, _, _ := strings.Cut(store, ",")
	return fmt.Sprintf("`plimsoll cell recover --confirm --store %s --replica %s`", store, first)
}

// remedy says what ends a holder's stall, with the commands spelled out.
func (v *View) remedy(h cell.Holder) string {
	remedy := explanations[h.Cause].remedy
	if remedy == bringBack && v.superseded(v.Applied.Producer(h.Producer)) {
		remedy = landOldDisk
	}
	if h.Cause == cell.CauseAwaitsConfirmation && v.Applied.Bills().Before != event.Unset {
		remedy = "the cell has the bills; " + thenConfirm
	}
	if strings.Contains(remedy, "{lose}") && v.Applied.Producer(h.Producer).AwaitsKept() {
		remedy = startSurvivor + remedy
	}
	if !strings.Contains(remedy, "{") {
		return remedy
	}
	if h.Cause == cell.CauseStoreFull {
		return strings.Replace(remedy, "{readers}", freeReaders(v.Leader.Readers()), 1)
	}
	store := v.storeFlag()
	return strings.NewReplacer(
		"{store}", store,
		"{confirm}", confirmCommand(v.Replicas()),
		"{adopt}", fmt.Sprintf("`plimsoll host adopt --from DIR %s`", store),
		"{lose}", fmt.Sprintf("`plimsoll host declare-lost %s --epoch %d %s --reason TEXT`", h.Host, h.Epoch, store),
	).Replace(remedy)
}

func (v *View) storeFlag() string { return "--store " + strings.Join(v.Replicas(), ",") }

// ConfirmAdvice tells an operator how to end a recovery.
func ConfirmAdvice(replicas []string) string {
	return "once every host has reconnected or been adopted again, run " + confirmCommand(replicas)
}

// freeReaders tells an operator how to free the log that readers pin. It is empty if no reader pins any.
func freeReaders(readers []cell.ReaderStatus) string {
	const mostNamed = 3
	var names []string
	running := false
	for _, r := range readers {
		if r.PinsRetention && len(names) < mostNamed {
			names, running = append(names, r.Name), running || r.Running
		}
	}
	if len(names) == 0 {
		return ""
	}
	if running {
		return fmt.Sprintf("the registered reader %s pins retention: see its log, as one that is running may be waiting for another cell or its database; or ", strings.Join(names, " and "))
	}
	return fmt.Sprintf("the registered reader %s pins retention: see its log and, if it has stopped, restart it or, if it is gone for good, remove it with `DELETE /v1/readers/%s`; or ",
		strings.Join(names, " and "), names[0])
}
