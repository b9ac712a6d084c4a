# Twenty decisions that a maintainer must know

Each rules out a change that looks harmless. The linked entries have the options and the numbers.

## Time and the watermark

1. **A host promises a bound, and an empty queue promises nothing.** The watermark is the least bound of the hosts that have not left. An event that would fall below its host's bound is moved up, and keeps its true time for the biller. [1](01-prior-art.md), [115](115-holds-and-the-wait-for-retries.md)
2. **No clock is outvoted.** Hosts keep checked time on their boot-time clocks, and one clock that disagrees keeps the cell's time unproven. A time that another clock can have given is marked `guessed`. [120](120-which-clock-to-believe.md), [190](190-no-clock-is-outvoted.md), [370](370-one-rule-for-callers-times.md)
3. **No host leaves on a timeout**, unless it confirms only landed events and so has nothing to lose. Grants narrow whom an absent host holds up. [395](395-dropping-silent-hosts.md), [172](172-grants.md)

## Exactly once

4. **An event has one name in every copy of its journal:** its run and its number in that run. Restores, clones and recoveries are settled by comparing names, and not contents. [150](150-one-name-for-each-event.md)
5. **Anything unusual ends the connection, and is decided at the next welcome.** A session has no states for repair. [40](40-decide-at-the-welcome.md)
6. **Require what cannot be known.** A meter has an id, a tracker's start names what runs, a client names its cell, and a mapping has dates. Each replaced a guess that patches had failed to make right. [1300](1300-changes-have-ids.md), [1301](1301-a-start-names-what-runs.md), [1350](1350-a-cell-is-named.md), [1360](1360-a-stripe-mapping-has-dates.md)
7. **Whatever can be restored has a witness outside itself:** a journal, a replica and the billing database. Nothing inside a backup shows that it is old. [125](125-a-witness-for-journals.md), [20](20-old-disks.md), [1340](1340-the-cells-witness-the-database.md)

## The cell

8. **A cell is one Raft group, and each entry describes itself.** An entry carries its watermark and manifests, so any replica serves any cursor with no tables. [30](30-entries-describe-themselves.md), [50](50-read-path.md)
9. **Overload becomes lag.** Backlog credit goes to the oldest bounds first, and a full store keeps the room to seal. [74](74-overload.md), [31](31-backlog-credit.md), [32](32-a-full-store.md)
10. **Only the biller knows what was billed.** It records the names of those events, and a recovered cell takes that record. [151](151-what-was-billed.md)
11. **A level gates whatever an older program would misread.** Only the last release runs beside this one, but every release's stored data opens. [305](305-levels.md), [1380](1380-one-release-runs-beside-this.md)

## Bills

12. **A tracker only states facts.** It never corrects its events, and the biller works out the bill. The agent runs the one tracker for every language. [315](315-a-tracker-that-only-states-facts.md), [320](320-the-tracker-over-http.md)
13. **A charge is a pure function of a set of events.** Time is charged by stays, and `naive` is the rules' plain twin. [100](100-stays.md), [60](60-folding.md)
14. **A late event is billed as a difference.** Closed rows never change, and the same difference lets a window be billed in slices. [101](101-slices-and-adjustments.md)
15. **What nobody saw is listed, and not made up.** No wake or stop is invented to fill a gap. [1321](1321-a-renew-says-when-its-machine-went-down.md), [1330](1330-undated-runs.md)
16. **A standby bills everything itself**, so a takeover loads nothing. Rows depend only on the logs. [386](386-a-warm-standby.md)
17. **A row's id never changes, and a receiver is never trusted to have billed it.** Delivery compares what it sent with what arrived. [460](460-the-cursor-of-the-bills.md), [632](632-starting-over-compares.md), [1361](1361-invoices-are-compared.md)

## Checking

18. **Decisions are made in cores with no goroutine, clock or socket**, so that one seed replays a whole cell. [85](85-deterministic-simulation.md)
19. **Bills are checked against what really ran.** A checker that only restates the rules passes their mistakes, and an excuse covers one event, never a whole seed. [130](130-what-really-ran.md), [191](191-excuses-by-the-event.md)
20. **A test that fails now and then is never retried.** Half of such failures were faults of the product. [1370](1370-ci-in-lanes.md)
