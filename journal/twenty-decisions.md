# Twenty decisions that a maintainer must know

Each rules out a change that looks harmless. The linked entries have the options and the numbers.

## Time and the watermark

1. **A host promises a bound, and an empty queue promises nothing.** The watermark is the least bound of the hosts that have not left. An event that would fall below its host's bound is moved up, and keeps its true time for the biller. [1](01-prior-art.md), [115](115-holds-and-the-wait-for-retries.md)
2. **No clock is outvoted.** Hosts keep checked time on their boot-time clocks, and one clock that disagrees keeps the cell's time from being agreed. A time that another clock can have given is marked `guessed`. [120](120-which-clock-to-believe.md), [190](190-no-clock-is-outvoted.md), [370](370-one-rule-for-callers-times.md)
3. **No host leaves on a timeout**, unless it confirms only landed events and so has nothing to lose. Grants narrow whom an absent host holds up. [395](395-dropping-silent-hosts.md), [172](172-grants.md)
4. **The cutoff is in the log, and proves nothing.** To bill without absent hosts, the leader writes a second time beside the watermark. No biller's clock decides what a window has, so a standby or a rebuilt database gives the same rows. The watermark still proves them later. [1460](1460-the-cutoff-is-in-the-log.md), [1461](1461-whom-the-cutoff-passes.md), [1440](1440-closing-at-the-cutoff.md)

## Exactly once

5. **An event has one name in every copy of its journal:** the run of the agent that saved it, and its number in that run. Restores and clones are settled by comparing names, and not contents. The biller records the names that it has billed, and a recovered cell takes that record. [150](150-one-name-for-each-event.md), [151](151-what-was-billed.md)
6. **Anything unusual ends a host's connection, and is decided when it next connects.** A connection has no states for repair. [40](40-decide-at-the-welcome.md)
7. **Require what cannot be known.** A meter has an id, a tracker's start names what runs, a client names its cell, and a mapping has dates. A guess at any of these gives wrong bills. [1300](1300-changes-have-ids.md), [1301](1301-a-start-names-what-runs.md), [1350](1350-a-cell-is-named.md), [1360](1360-a-stripe-mapping-has-dates.md)
8. **Whatever can be restored has a witness outside itself:** a journal, a replica and the billing database. Nothing inside a backup shows that it is old. [125](125-a-witness-for-journals.md), [20](20-old-disks.md), [1340](1340-the-cells-witness-the-database.md)

## The cell

9. **A cell is one Raft group, and each entry carries its own watermark and manifests**, so any replica serves any cursor with no tables. [30](30-entries-describe-themselves.md), [50](50-read-path.md)
10. **Hosts make the log small, and replicas store what arrives.** A host defines each sandbox once in two minutes, and then sends its number. So a numbered block cannot be read alone: retention, readers and repairs must keep its definitions with it. The leader cannot check its events, so the host does. [1700](1700-hosts-number-their-sandboxes.md), [1720](1720-reading-numbered-blocks.md), [1721](1721-the-store-stops-packing.md)
11. **Overload becomes lag.** Backlog credit goes to the oldest bounds first, and a full store keeps the room to seal. [74](74-overload.md), [31](31-backlog-credit.md), [32](32-a-full-store.md)
12. **A level gates whatever an older program would misread.** Only the last release runs beside this one, but every release's stored data opens. [305](305-levels.md), [1380](1380-one-release-runs-beside-this.md)

## Bills

13. **A tracker only states facts.** It never corrects its events, and invents no wake or stop to fill a gap. The biller works out the bill, and lists the time that nobody saw. The agent runs the one tracker for every language. [315](315-a-tracker-that-only-states-facts.md), [320](320-the-tracker-over-http.md), [1321](1321-a-renew-says-when-its-machine-went-down.md), [1330](1330-undated-runs.md)
14. **A charge is a pure function of a set of events.** `naive` states the rules plainly, and seeded tests hold the biller to it. An ordinary renew skips the rules, but nothing is billed ahead of a complete slice of time, so checkpoints, standbys and recoveries always have the state as of one instant. [100](100-stays.md), [60](60-folding.md), [1400](1400-lanes-in-front-of-slices.md)
15. **Closed rows never change, and every correction is a difference.** A late event is billed with and without it. An operator's void or credit is only amounts, kept in one cell's log. [101](101-slices-and-adjustments.md), [1820](1820-amendments.md)
16. **A later bill never needs a closed window's events from the cell.** Each close leaves the last saved state and a short transcript of the events since, written beside the commit so that it need not wait. A standby bills everything itself, so a takeover loads nothing. [621](621-a-checkpoint-with-every-close.md), [1420](1420-pages-go-beside-the-commits.md), [1740](1740-the-transcript-is-abridged.md), [386](386-a-warm-standby.md)
17. **A row's id never changes, and a receiver is never trusted to have billed it.** Delivery compares what it sent with what arrived. [460](460-the-cursor-of-the-bills.md), [632](632-starting-over-compares.md), [1361](1361-invoices-are-compared.md)

## Checking

18. **Decisions are made in cores with no goroutine, clock or socket**, so that one seed replays a whole cell. [85](85-deterministic-simulation.md)
19. **Bills are checked against what really ran.** A checker that only restates the rules passes their mistakes, and an excuse covers one event, never a whole seed. [130](130-what-really-ran.md), [191](191-excuses-by-the-event.md)
20. **A test that fails now and then is never retried.** Half of such failures were faults of the product. [1370](1370-ci-in-lanes.md)
