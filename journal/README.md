# The journal

This is the project's history. Each entry gives a problem, the options that were tried or weighed, and the choice. Entries describe their own day, so [the manual](../README.md#the-manual) is the place for how things work now. [Bugs](bugs/README.md) have their own table. New maintainers start with [twenty decisions](twenty-decisions.md).

A decision stands unless its line says that it was replaced. Figures are of the commit that they were measured on.

## Foundations

- [1](01-prior-art.md): What other systems do about watermarks and absent producers.
- [3](03-encoding.md): Events are stored in columns.
- [4](04-transport.md): Streams are plain frames, and not gRPC.
- [300](300-events-of-level-2.md): Usage, notes, sizes and dimensions in the block and the sums.
- [305](305-levels.md): A cell's level lets two releases run side by side.
- [1380](1380-one-release-runs-beside-this.md): Only the last release runs beside this one.
- [2090](2090-the-features-that-were-taken-out.md): Which unreleased features were taken out of 0.7.0, and by which commits.
- [2100](2100-level-4-and-database-8.md): What waits for level 4 and database 8, and what 0.6.0 may ignore.
- [340](340-a-manual-sorted-by-reader.md): Where each kind of fact goes in the manual.

## The journal and its disk

- [41](41-journal-records.md): A record is a block, and small records are packed later.
- [431](431-what-a-host-costs.md): A host's cost is mostly waking up.
- [46](46-a-tear-or-damage.md): A bad last record is judged by its shape and a receipt.
- [127](127-files-that-lose-their-names.md): A journal notices deleted files, and survives a lack of descriptors.
- [117](117-running-sandboxes.md): The journal lists the running sandboxes, and dates stops after a reboot.
- [1320](1320-one-table-of-sandboxes.md): One table holds all of a host's sandboxes.
- [1321](1321-a-renew-says-when-its-machine-went-down.md): An event says when its machine went down.
- [245](245-the-parts-of-a-journal.md): The first split of `Journal` into parts.
- [490](490-splitting-the-journal-again.md): Moving the clocks, retries, sandboxes and recall out of `Journal`.
- [353](353-the-journal-in-packages.md): The log, receipts, holds and the grants file become packages; what blocks the rest.
- [311](311-level-and-retries.md): What level 2 changes in the state, in retries and in the list.

## Retry ids

- [43](43-ids-on-disk.md): Ids are kept in sorted files behind Bloom filters. **Partly replaced:** [116](116-ids-for-a-day.md) syncs the files, and no longer rebuilds them.
- [116](116-ids-for-a-day.md): Ids last for a day, and an older retry is refused.
- [169](169-local-ids.md): An option keeps ids off the wire.

## Time and clocks

- [115](115-holds-and-the-wait-for-retries.md): Holds outlive restarts, and the floor waits 3 s for retries.
- [120](120-which-clock-to-believe.md): A host keeps checked time on its boot-time clock. **Partly replaced:** after [190](190-no-clock-is-outvoted.md), a majority cannot prove the time.
- [190](190-no-clock-is-outvoted.md): One clock that disagrees keeps the time unproven.
- [310](310-boots.md): A boot's name ends at any sign of a pause.
- [365](365-what-fresh-seeds-found.md): What fresh seeds found in lost boots, sessions and the checker.
- [367](367-three-failures-of-the-black-box-check.md): Three failures of the black-box check, and their causes.
- [439](439-the-new-features-seen-from-outside.md): Drops, lines, the standby, spares and lazy shipping, seen from outside.

## Copies, forks and damage

- [40](40-decide-at-the-welcome.md): Anything unusual ends the connection, and is decided at the next welcome. **Partly replaced:** [150](150-one-name-for-each-event.md) replaced its rules for forks.
- [44](44-copies-and-bad-disks.md): A copy ships as its original did, and three stalls get an end. **Partly replaced:** after [91](91-a-file-copy-promises-nothing.md), a copy promises nothing.
- [45](45-holds-and-copies.md): When a fork may move a held event. **Partly replaced:** [150](150-one-name-for-each-event.md) replaced its rules for clones.
- [49](49-gaps-and-id-space.md): An epoch can owe a loss, and ids get room on a full disk. **Replaced** by [150](150-one-name-for-each-event.md) and [116](116-ids-for-a-day.md).
- [87](87-forks-with-damage.md): A forked journal finds its landed events by content. **Replaced** by [150](150-one-name-for-each-event.md) and [196](196-when-two-events-have-one-name.md).
- [91](91-a-file-copy-promises-nothing.md): A copy of the files takes a new epoch, and the old one stalls.
- [125](125-a-witness-for-journals.md): A witness outside the journal shows a restore.
- [126](126-old-images-and-the-store.md): What the store can tell an old image. **Partly replaced:** [150](150-one-name-for-each-event.md) removed the search for forks.
- [150](150-one-name-for-each-event.md): An event has one name in every copy. **Partly replaced:** [196](196-when-two-events-have-one-name.md) brought back a smaller comparison.
- [195](195-a-crash-loop-of-runs.md): A host that crashes in a loop must not outgrow its hello.
- [196](196-when-two-events-have-one-name.md): Clones compare their events with the cell's log.
- [1353](1353-forks-and-heirs.md): The cell records forks, and a copy inherits only from an original that has left for good.
- [1780](1780-reading-ids-beside-the-session.md): A new journal reads its host's ids beside its session.

## The agent and its commands

- [12](12-agent-memory.md): A budget for request bodies, and a moving limit on the heap.
- [14](14-appends-over-http.md): Where an append over HTTP spends its time.
- [15](15-headers-under-a-cap.md): Large headers share a budget.
- [53](53-cutting-json.md): One request is parsed on several cores.
- [243](243-the-programs-own-pages.md): The binary's own pages count toward the agent's memory.
- [244](244-garbage-and-the-collector.md): What garbage collection costs an append.
- [331](331-resuming-an-append.md): An interrupted `append` can be run again.
- [360](360-other-inputs-for-the-commands.md): Other inputs for the fixes to `append`, settings, bills and the archive.
- [332](332-one-file-for-several-commands.md): A config file has a section for each command.
- [143](143-a-log-that-nobody-reads.md): No service waits for its log.

## Trackers

- [362](362-the-cell-keeps-wrong-clocks.md): The cell could keep the times that a wrong clock showed. **Not kept.**
- [356](356-what-is-still-silent.md): Which wrong bills still have no mark, and why.
- [361](361-marking-guessed-events.md): Marking untracked events whose times are estimates.
- [180](180-a-tracker-for-daemons.md): A tracker in Go and another in Python, which repair their own events. **Replaced** by [315](315-a-tracker-that-only-states-facts.md) and [320](320-the-tracker-over-http.md). The history of changes remains.
- [515](515-the-typescript-client.md): The TypeScript client, and the clients' packages.
- [315](315-a-tracker-that-only-states-facts.md): The tracker only states facts, and the biller works out the bill.
- [358](358-the-excuses-of-the-seeded-fleet.md): What the seeded fleet of trackers may excuse, and what narrower excuses found.
- [366](366-four-causes-of-rare-wrong-bills.md): Four causes of rare wrong bills in the tracker, and the orders of changes that failed.
- [320](320-the-tracker-over-http.md): The agent runs the tracker for every other language.
- [321](321-a-large-tracker-in-a-small-agent.md): How a large tracker fits in the agent's memory. **Replaced** by [1320](1320-one-table-of-sandboxes.md).
- [347](347-the-tracker-on-real-processes.md): The tracker's bills against what ran, on real processes under faults.
- [363](363-taking-over-a-crowded-host.md): How a tracker with no history finds the sandboxes that the list has dropped. **Replaced** by [1301](1301-a-start-names-what-runs.md).
- [364](364-bare-times-under-a-stepped-clock.md): Changes with no uptime under a stepped clock, against release 0.3.0.
- [610](610-which-meters-are-the-same.md): Which meters are the same. **Replaced** by [1300](1300-changes-have-ids.md).
- [611](611-a-restart-changes-no-total.md): A restart of the agent changes no total.
- [612](612-what-a-forced-reap-says.md): A forced reap counts only as its host's last word.
- [613](613-what-a-tracker-cannot-know.md): What a tracker cannot know.
- [614](614-refusing-an-equal-meter-after-a-restart.md): Refusing an equal meter after a restart. **Replaced** by [1300](1300-changes-have-ids.md).
- [640](640-a-copy-inherits-its-originals-sandboxes.md): A copy inherits its original's sandboxes once that has gone.
- [641](641-fresh-seeds-and-the-hosts-limits.md): Fresh seeds, and the limits of a host's journal.
- [644](644-three-checks-are-strict-again.md): Three checks of hosts are strict again.
- [645](645-the-list-remembers-a-forced-reap.md): The list remembers a forced reap.
- [1300](1300-changes-have-ids.md): A meter has an id and dimensions, and any change may have an id.
- [1301](1301-a-start-names-what-runs.md): A tracker has a name, and starts with the sandboxes that run.
- [1310](1310-the-clients-list-is-a-round-of-yeses.md): The clients treat the start's list as a round of yeses.
- [1500](1500-trackers-renew-in-sweeps.md): Trackers renew their sandboxes together, in sweeps.
- [1840](1840-collectors.md): Collectors bill pods and cgroups with no daemon to write. Taken out by 2090.

## Shipping and flow control

- [30](30-entries-describe-themselves.md): Each entry carries its watermark and manifests.
- [31](31-backlog-credit.md): Backlog credit goes to the oldest bounds first.
- [32](32-a-full-store.md): A full store keeps a reserve, so that it can still seal.
- [42](42-reconnecting.md): A dial that is given up on goes on, and serves a later attempt. **Partly replaced:** see [164](164-a-connection-to-every-replica.md) and [165](165-the-slowest-requests.md).
- [72](72-pace.md): A large cell sets its hosts' pace.
- [74](74-overload.md): Overload becomes lag.
- [137](137-hosts-that-have-left.md): Producers that have left live in a copy-on-write tree.
- [138](138-a-return-larger-than-the-store.md): Why a return larger than the store stalled. **Replaced:** [158](158-a-horizon-for-small-stores.md) ends the stall.
- [158](158-a-horizon-for-small-stores.md): In a small store, events far ahead of the watermark wait on their hosts.
- [163](163-fan-out.md): Hosts send a backlog to every replica.
- [164](164-a-connection-to-every-replica.md): A host keeps a spare connection to every replica.
- [1760](1760-looking-around.md): A host asks every replica at once while one is silent, and where a failover's time goes.
- [1950](1950-the-tail-of-a-failover.md): A replica resends to hosts at a steady pace, since TCP's doubling timeouts were the tail of a failover.
- [170](170-hosts-that-rest.md): Idle hosts rest until a window's end is near.
- [252](252-a-welcome-that-was-not-sent.md): A session's queue dropped a welcome when its writer lagged.
- [342](342-the-parts-of-intake.md): The packages that came out of `intake`, and what stayed.
- [395](395-dropping-silent-hosts.md): A host that confirms only landed events may be dropped.
- [396](396-telling-silence-from-deafness.md): A leader does not take its own deafness for a host's silence.
- [445](445-checking-the-drop-again.md): The checkers of `--ack landed` allow no more than its promises, with one exception.
- [412](412-shipping-lazily.md): Hosts ship lazily, unless somebody waits.
- [413](413-finding-the-new-leader.md): A new leader announces itself on the hosts' idle connections.
- [414](414-the-leaders-loop-and-sockets.md): The leader visits only the sessions that are due, and had one goroutine for each until 1480.
- [1480](1480-hosts-are-read-in-rounds.md): Hosts are read and answered in rounds.
- [450](450-the-big-cell-on-separate-machines.md): The big cell on separate machines.
- [505](505-where-a-large-cell-waits.md): A large cell waits for its leader's network and collector.
- [506](506-relays.md): Followers relay hosts' live messages on the idle connections.
- [507](507-the-large-runs.md): Whole runs of the large workloads on separate machines.
- [451](451-peak-and-failover-against-the-last-release.md): Peak and failover against release 0.3.0.
- [456](456-the-black-box-check-on-an-overloaded-machine.md): The black-box check on an overloaded machine.
- [520](520-the-black-box-check-in-the-repository.md): The black-box check in the repository, and a second reading of its rules.
- [538](538-a-second-reading-of-changed-tests.md): A second reading of tests that were changed after they failed, and of two breaks.
- [1501](1501-the-bound-after-a-hold.md): A window's last bound goes as soon as its last hold ends.

## Grants

- [172](172-grants.md): Hosts hold grants, so an absence delays only their tenants.
- [173](173-grants-after-a-recovery.md): Grants after a recovery.
- [176](176-a-window-for-each-tenant.md): The biller closes a window in parts, by tenant.
- [442](442-forgetting-ended-lives.md): `tally --history` forgets lives that have ended, and lists the events that may need them.
- [1460](1460-the-cutoff-is-in-the-log.md): The cell's log has a cutoff, and records whom each window passed.
- [1461](1461-whom-the-cutoff-passes.md): Whom the leader passes.
- [2200](2200-a-late-event-costs-what-an-awaited-one-does.md): Late time is summed as intervals, and a name that has not lately left memory needs no archive.
- [2220](2220-helpings-and-turns.md): A biller gives the cells room for a second of backlog, which passed hosts land in whole turns.
- [2221](2221-a-quota-of-late-events.md): A window takes only the late events that the last one shows can be closed in 3 s.
- [2222](2222-folding-keeps-pace.md): A backlog is folded only as far ahead as the closing stage needs.
- [1462](1462-the-cutoff-after-a-recovery.md): After a recovery, a biller at the cutoff goes by events' names.
- [177](177-telling-readers-who-is-final.md): Pages say which tenants are final.

## Consensus and the log

- [10](10-segment-log.md): Damage is told from a torn tail, and repaired from a peer. **Partly replaced:** [22](22-shelves.md) replaced its growing manifest.
- [11](11-packing.md): Old segments are packed.
- [20](20-old-disks.md): A replica that may have forgotten passes a gate before it votes.
- [21](21-driving-raft.md): Heartbeats never wait for a disk or a backlog.
- [22](22-shelves.md): Old segments are listed on shelves.
- [33](33-leader-disk.md): A commit does not wait for the leader's own disk. **Partly replaced:** [145](145-what-gained-nothing.md) removed what gained nothing.
- [135](135-slow-is-not-dead.md): A slow replica is not taken for dead.
- [136](136-a-replaced-disk-leaves-at-once.md): A replaced disk's membership ends at once.
- [400](400-spare-replicas.md): A spare replica votes in place of a dead one.
- [401](401-lossy-links.md): A leader with lossy links gives way.
- [402](402-elections-on-a-saturated-machine.md): A stalled leader gets a grace, and followers campaign in order.
- [1481](1481-a-closed-port-starts-the-election.md): A closed port starts the election.
- [403](403-parcels-in-batches.md): A copy of the log fetches parcels in batches.
- [435](435-rescuer-keeps-going.md): A rescuer that keeps going.
- [436](436-full-disks.md): A full disk is forecast, and billed history can give way.
- [437](437-departed-hosts.md): Hosts that have left stay encoded.
- [139](139-departures-from-raft.md): Where the replica relies on more than Raft's library promises.
- [200](200-eight-syncs.md): An election takes eight syncs, and not eleven.
- [222](222-copying-packed-segments.md): A new replica copies packed segments as files.
- [531](531-more-parts-of-consensus-and-billdb.md): Seven more packages out of `consensus` and `billdb`.
- [532](532-two-slow-look-ups.md): Keeping a host's epochs decoded, and weighing fewer entries.
- [343](343-the-parts-of-consensus.md): The packages that came out of `consensus`, and what stayed.

## Recovering a cell

- [23](23-edges-of-recovery.md): Edge cases of the gate and of recovery.
- [24](24-what-a-recovery-may-keep.md): What a survivor keeps, and what readers are told.
- [48](48-billed-in-an-earlier-life.md): An operator says which events an earlier life billed. **Replaced** by [151](151-what-was-billed.md). One question remains for a recovery with no bills.
- [90](90-stamps-that-a-copy-corrected.md): A journal asks about stamps that a copy may have corrected. **Replaced** by [151](151-what-was-billed.md).
- [151](151-what-was-billed.md): The biller records the names of the events that it billed.
- [185](185-billed-for-some-tenants.md): Recovering while windows are closed for only some tenants. **Replaced** by [194](194-a-record-for-partly-closed-windows.md).
- [194](194-a-record-for-partly-closed-windows.md): The biller's record covers partly closed windows.
- [197](197-an-earlier-epoch.md): An earlier epoch's events are carried when they cannot be sent again.
- [199](199-epochs-after-a-recovery.md): A recovered cell's epoch numbers repeat no forgotten one.
- [301](301-a-fingerprint-in-the-exported-id.md): An exported id ends in a checksum.

## Reading

- [50](50-read-path.md): The read path keeps no tables.
- [51](51-text-exports.md): Exports render each shape once.
- [52](52-decoding.md): What limits the decoding of one stream.
- [54](54-drafts-and-parts.md): Pages and exports are made on several cores.
- [111](111-the-roster.md): Clients check which cell answered, and learn its members. **Partly replaced** by [1350](1350-a-cell-is-named.md).
- [1350](1350-a-cell-is-named.md): A client names its cell.
- [112](112-reads-that-stall-or-skip-ids.md): Stalled pages, expired damage, and streams without ids.
- [141](141-a-reader-that-is-behind.md): How a reader's lag is measured.
- [168](168-reading-from-every-replica.md): A reader that is behind draws on every replica.
- [223](223-a-catalog-for-each-segment.md): Each segment has a catalog for searches.
- [424](424-numbered-shapes.md): A large cell stores each shape once for many segments.
- [510](510-one-replica-packs.md): One follower packs, and the other replicas copy its files.
- [224](224-joined-pages.md): A biller reads packed blocks as they are stored.
- [1700](1700-hosts-number-their-sandboxes.md): Hosts number their sandboxes in generations, and the leader keeps no table.
- [1720](1720-reading-numbered-blocks.md): A reader is given its lookback's definitions.
- [1721](1721-the-store-stops-packing.md): The store stops packing.
- [2400](2400-definitions-are-repeated.md): Definitions are repeated, so that a damaged sector takes only its own events.
- [1898](1898-a-second-reading-of-the-readers-tests.md): Whether the tests that numbered blocks changed became weaker.

## The billing rules

- [100](100-stays.md): Time is charged by stays, as proven or guessed.
- [101](101-slices-and-adjustments.md): A late event is billed as a difference, which also gives slices. **Partly replaced:** [203](203-the-last-second.md) shrinks the last slices.
- [186](186-one-sandbox-in-two-cells.md): A sandbox that moves between cells is charged once.
- [208](208-the-next-lifes-claim.md): A stay does not take the terms of the name's next life.
- [236](236-a-stop-that-was-retried.md): A retried stop of an earlier life does not void a claim.
- [325](325-rules-for-tracked-events.md): Rules 10 to 13 in the incremental biller.
- [1330](1330-undated-runs.md): Runs that end or resume with no date are listed.
- [1331](1331-the-former-rules-leave-the-book.md): The rules of release 0.2 move to a package of migrations.

## The biller

- [60](60-folding.md): Events are folded into steps, and checked against a naive biller. **Partly replaced:** [100](100-stays.md) replaced its five rules.
- [61](61-resume-state.md): State is committed with each window, in shards. **Replaced** by [102](102-database-3.md).
- [62](62-sizes-behind-a-closed-window.md): A rank for each size keeps closed windows exact. **Replaced** by [100](100-stays.md) and [101](101-slices-and-adjustments.md).
- [63](63-spilling.md): Open windows spill to scratch files. **Partly replaced:** after [101](101-slices-and-adjustments.md), slices spill.
- [64](64-steps-by-window.md): Steps are filed by window. **Partly replaced:** after [101](101-slices-and-adjustments.md), they are filed by slice.
- [65](65-the-archive.md): Every sandbox is remembered, and looked up only if its past matters. **Partly replaced:** [102](102-database-3.md) replaced its tree.
- [66](66-sheets.md): Rows are stored as sheets of JSON. **Partly replaced:** [102](102-database-3.md) gives each tenant a fixed sheet.
- [102](102-database-3.md): A window's commit has no state, and checkpoints are written apart.
- [103](103-what-limits-a-return.md): What limits the billing of a mass return. **Partly replaced:** [209](209-a-biller-that-keeps-up.md) removed that limit.
- [110](110-opening-the-billing-database.md): The biller checks that a database is its own.
- [146](146-asking-for-names.md): A close does not wait for a frozen leader.
- [160](160-a-backup-over-an-open-file.md): A backup that is copied over an open SQLite file is refused.
- [203](203-the-last-second.md): Slices shrink toward a window's end.
- [204](204-a-million-rows.md): Committing the rows of a million tenants.
- [209](209-a-biller-that-keeps-up.md): The biller keeps up with a mass return.
- [210](210-sandboxes-that-do-not-fit.md): Running sandboxes can spill to scratch files.
- [217](217-a-reading-before-every-bill.md): A late renew does not make the biller read the cell again. **Partly replaced:** [247](247-what-a-late-event-overtakes.md) adds the trail that it rejected.
- [247](247-what-a-late-event-overtakes.md): The biller keeps a trail of the renews that a late event overtakes.
- [380](380-sets-in-steps.md): Steps hold sizes and dimensions as numbers from a table that is swept.
- [381](381-summing-and-storing-lines.md): Lines are summed in tables that spill, and stored in pieces of 1,000.
- [231](231-cells-that-come-and-go.md): Cells can be added to a database, and dropped.
- [385](385-splitting-the-biller.md): Splitting the biller.
- [386](386-a-warm-standby.md): A warm standby. It replaces the signs of life.
- [387](387-a-trail-of-recent-events.md): A trail of recent events.
- [388](388-ten-million-sandboxes.md): Ten million sandboxes on one biller.
- [452](452-memory-outside-the-heap.md): The biller leaves room for memory outside its heap.
- [495](495-prepaying-and-cutting.md): Running sandboxes are prepaid, and a busy biller cuts its slices toward a window's end.
- [496](496-decoding-while-folding.md): The biller decodes live batches as it folds them, and survives falling behind.
- [470](470-delivering-bills.md): Delivering bills to webhooks and Kafka, from one binary.
- [475](475-delivering-to-stripe.md): Delivering to Stripe, which accepts events that it never bills.
- [460](460-the-cursor-of-the-bills.md): The cursor of the bills hides failovers and closing by tenant.
- [525](525-the-fingerprint-of-the-bills.md): A stored fingerprint shows whether lost windows closed again unchanged.
- [461](461-reading-a-million-rows.md): Reading a million rows of bills, beside a close.
- [465](465-live-usage.md): Live usage bills a copy of the tenant.
- [620](620-provisional-rows-leave-the-writer.md): Provisional rows leave the writer.
- [621](621-a-checkpoint-with-every-close.md): A checkpoint with every close.
- [622](622-early-rows-keep-what-they-read.md): Early rows keep what they read.
- [623](623-leads-on-the-biller.md): Leads on the biller.
- [630](630-a-stripe-state-cannot-be-rebuilt.md): A Stripe state cannot be rebuilt.
- [631](631-one-check-before-a-stripe-event-is-sent.md): One check before a Stripe event is sent.
- [632](632-starting-over-compares.md): Starting over compares.
- [633](633-two-databases-and-one-receiver.md): Two databases and one receiver. **Partly replaced** by [1340](1340-the-cells-witness-the-database.md).
- [634](634-what-was-settled-before-a-loss.md): After a lost Stripe state, only what is due in any case is sent.
- [635](635-what-delivery-and-the-archive-leave-open.md): What delivery and the archive leave open.
- [636](636-one-rule-for-settled-totals.md): One rule for settled totals.
- [637](637-what-could-close-the-webhooks-bugs.md): What could close the webhook's open bugs.
- [1340](1340-the-cells-witness-the-database.md): The cells witness the billing database.
- [1341](1341-a-silent-cells-tail.md): The biller keeps what it had read of a silent cell.
- [1360](1360-a-stripe-mapping-has-dates.md): A Stripe mapping has dates.
- [1361](1361-invoices-are-compared.md): Final invoices are compared with what was sent.
- [1580](1580-billed-and-proven-in-every-interface.md): Markers, alerts and pages tell billed from proven.
- [1362](1362-delivery-after-a-setback.md): Delivery after the billing database has gone back.
- [1400](1400-lanes-in-front-of-slices.md): Lanes fold plain renews in place, and a slice visits only the sandboxes with news.
- [1420](1420-pages-go-beside-the-commits.md): The state and the transcript go beside the commits.
- [1421](1421-bills-are-packed-pages.md): PostgreSQL's bills are packed pages, which the views read.
- [1800](1800-summing-a-month.md): A month is summed by runs of sheets, from daily subtotals. Partly taken out by 2090.
- [1801](1801-meters-by-sandbox.md): A sandbox's meters are read from the cells. Taken out by 2090.
- [1802](1802-tenants-over-an-amount.md): Tenants over an amount are summed afresh. Taken out by 2090.
- [1803](1803-adjustments-in-the-stream.md): Rows list their adjustments only on request. Taken out by 2090.
- [1422](1422-a-successor-inherits-the-transcript.md): A successor inherits the leader's transcript.
- [1740](1740-the-transcript-is-abridged.md): The transcript is abridged, and what a committed bill relies on.
- [1741](1741-passing-pages-are-truncated.md): Passing pages are truncated, since deleting them cost more than writing them.
- [1742](1742-a-large-close-has-the-machine.md): A large close has the machine and the link, and what stands between it and 2 s.
- [2120](2120-a-standby-defers-to-work.md): A standby defers to a leader that says it is working.
- [2240](2240-a-save-stops-no-billing.md): A save is a snapshot, whose shards are copied on write.
- [2241](2241-a-return-is-saved-and-not-transcribed.md): A return's transcript is given up for a save, which the standby adopts.
- [2121](2121-adjustments-wait-on-tapes.md): A window's adjustments wait on sorted tapes, and need not fit in memory.
- [2260](2260-pages-fit-the-servers-blocks.md): Pages are cut to fit PostgreSQL's blocks, what a large commit costs, and what stands in its way.
- [2261](2261-adjustments-on-every-session.md): Every session stages adjustments, and the stream reads only those near its rows.
- [1930](1930-a-biller-for-100000-hosts.md): A biller for 100,000 hosts, whose garbage collector took over a third of its CPU.
- [2300](2300-waiting-for-memory.md): Prefetching for 16 hosts at once, huge pages, and where the biller's bytes and nanoseconds are.
- [2280](2280-a-short-last-slice.md): A window's end leaves 0.4 s of events to bill, and nothing that one core must sort or join.

## Operating

- [83](83-under-systemd.md): The package, run under systemd.
- [140](140-rescue.md): The rescuer calls the operator's program.
- [142](142-leaving-without-an-operator.md): A host can retire itself.
- [227](227-a-survivor-from-a-bucket.md): An archive can stand in for a survivor.
- [228](228-archiving-with-no-lock.md): Archivers need no lock and no state.
- [335](335-manifests-out-of-the-dataset.md): The archive's manifests lie apart from its Parquet files.
- [232](232-the-fleet-at-a-glance.md): One status and one page for a whole fleet.
- [239](239-revoking-one-certificate.md): One certificate can be revoked.
- [480](480-joining.md): Hosts join with a token, and the signer keeps no state.
- [485](485-the-helm-chart.md): The Helm chart makes its cell once, and agents join with either source of certificates.
- [330](330-loopback-and-other-users.md): A loopback port with no TLS refuses other users. **Partly replaced** by [1351](1351-no-plain-tcp-by-default.md).
- [1351](1351-no-plain-tcp-by-default.md): Plain TCP is refused by default.
- [1352](1352-the-cell-in-a-certificate.md): A replica's certificate names its cell.
- [715](715-an-agent-with-a-damaged-revocation-list.md): An agent with a damaged revocation list.
- [650](650-log-that-the-archive-may-give-up.md): Log that the archive may give up.
- [2410](2410-room-for-a-return.md): Room is set aside for a passed host's burst, and why sealed windows still cannot leave the middle of the log.
- [651](651-ending-a-jam.md): Ending a jam in a small store.
- [652](652-a-silent-host.md): What a silent host leaves undecided.
- [654](654-the-relay-test-on-starved-cores.md): The relay test on starved cores.
- [655](655-leads-about-the-cell.md): Leads about the cell, the archive and access.
- [1781](1781-rescuing-a-zone.md): Labels, and rescuing a zone. Partly taken out by 2090.

## Performance

- [2](02-baseline.md): The first measurements.
- [5](05-mass-return.md): The first bottlenecks of a mass return. **Partly replaced:** [34](34-pacing.md) replaced its window and write-back.
- [6](06-steady-state.md): The CPU cost of the steady state.
- [13](13-odd-data.md): The interfaces on data unlike the generator's.
- [34](34-pacing.md): A return is paced. **Partly replaced:** [145](145-what-gained-nothing.md) removed what gained nothing.
- [35](35-the-start-of-a-return.md): Why a return started slowly. **Partly replaced:** [145](145-what-gained-nothing.md) removed what gained nothing.
- [73](73-backlog-between-machines.md): What limits a return between machines. **Partly replaced:** [163](163-fan-out.md) adopts what it rejected.
- [81](81-fair-peers.md): PostgreSQL and JetStream are driven as fast as they go.
- [145](145-what-gained-nothing.md): Three mechanisms are removed for showing no gain.
- [165](165-the-slowest-requests.md): Why the slowest requests of a return were slow.
- [182](182-the-figures-of-the-first-release.md): The figures of release 0.1.0.
- [183](183-against-the-release.md): Release 0.2's changes, timed against 0.1.0.
- [212](212-a-return-on-separate-machines.md): A return on separate machines.
- [213](213-live-events-over-capped-paths.md): Live events' latency over capped paths.
- [214](214-what-the-store-costs-a-return.md): What the store costs a return on one machine.
- [218](218-what-a-beat-costs.md): What each beat costs the replicas.
- [219](219-the-agent-against-the-release.md): The agent, timed against 0.1.0.
- [341](341-the-figures-of-three-releases.md): The figures of releases 0.1 to 0.3.
- [448](448-the-steady-state-against-peers.md): The steady state and the return with ids, against the peers.
- [354](354-copies-in-an-append.md): An append stops copying the clock's reading for each event.
- [670](670-what-the-fixes-of-0-5-cost.md): What the fixes of 0.5.0 cost.
- [1381](1381-what-the-required-facts-cost.md): What ending the wrong bills cost.
- [1560](1560-where-the-time-goes.md): Where the time of a close goes, at full size.
- [1860](1860-the-biller-against-flink.md): The biller against Flink, on the same events. Taken out by 2090.
- [2000](2000-a-hundred-thousand-hosts.md): 100,000 hosts under one bill, and the other largest runs.
- [2190](2190-the-return-and-the-tail-at-full-size.md): What holds the fleet's return and a large close, at full size.
- [2390](2390-returns-at-the-limits.md): The same return under hourly windows, more faults, and a hundred times the tenants.
- [2320](2320-a-note-that-only-shortens.md): How the biller hears of a reboot that no event follows, and of a suspension.
- [2440](2440-only-the-client-knows-a-clearing-up.md): How a restarted agent tells an end that only clears up from the end of a run.
- [2001](2001-the-goals-of-0.6.0.md): Each goal of 0.6.0 with its figure, and every open bug.

## The model and the simulators

- [80](80-model.md): An exhaustive model that is small enough for CI.
- [82](82-assumptions-checked.md): Assumptions about disks, networks and libraries are tested.
- [70](70-checker.md): The simulator's checker keeps no events.
- [71](71-simulated-time.md): How the simulator makes hours of backlog.
- [130](130-what-really-ran.md): Bills are checked against what really ran.
- [131](131-stories.md): Generated sandboxes move, lapse and are retried.
- [132](132-a-real-hour-in-three-minutes.md): A real hour's close is timed in three minutes.
- [133](133-one-reading-for-every-audit.md): One reading of the log serves every host's check.
- [85](85-deterministic-simulation.md): All the cores run on one thread, from a seed.
- [134](134-the-biller-on-each-seed.md): The biller runs on each seed's log.
- [25](25-checks-that-could-not-fail.md): The checker's excuses are narrowed.
- [92](92-what-a-recovery-was-excused.md): After a recovery, every event must be billed, land or have a loss. **Partly replaced:** [150](150-one-name-for-each-event.md) and [151](151-what-was-billed.md) replaced its fixes.
- [191](191-excuses-by-the-event.md): Faults of clocks excuse single events, and not whole seeds.
- [86](86-what-the-seeds-found.md): The faults that the first seeds found.
- [93](93-two-more-from-the-seeds.md): Two later faults of replicas.
- [184](184-where-the-large-changes-met.md): The faults found where release 0.2's changes met.
- [198](198-seeds-with-a-recovery.md): The faults found by seeds with a recovery.
- [235](235-two-hundred-thousand-seeds.md): The faults found by a long search.
- [407](407-a-simulator-for-15000-hosts.md): A simulator for 15,000 hosts, and what a host still costs.
- [408](408-simulating-disposable-hosts.md): Simulating disposable hosts, lines and a standby.
- [1502](1502-light-hosts.md): Light hosts, for tuning a large cell on one machine.
- [1503](1503-the-cutoff-against-grants.md): The cutoff against grants on the same traffic, and how the simulator checks it.

## The audit, and reviews of tests

- [345](345-the-upgrade-seen-from-outside.md): The rolling upgrade and the levels, checked from outside.
- [368](368-the-checks-after-the-new-tracker.md): The checks after the new tracker, and the causes that the open bugs share.
- [370](370-one-rule-for-callers-times.md): One rule marks a caller's time that another clock can have given.
- [375](375-the-roots-of-rare-wrong-bills.md): The roots of the tracker's rare wrong bills, and what is left.
- [2110](2110-the-order-and-evidence-of-changes.md): The journal moves a change to follow its predecessor, and only a take ends a stop.
- [88](88-audit.md): The audit sees the binary only from outside. **Replaced** by [1311](1311-one-check-from-outside.md).
- [89](89-what-the-audit-excuses.md): Each of the audit's excuses is compared with what its fault forces.
- [155](155-the-audit-keeps-the-truth.md): The audit knows what each sandbox really used.
- [156](156-auditing-an-upgrade-and-a-recovery.md): Auditing an upgrade and a recovery.
- [157](157-the-last-audit.md): The audit of release 0.2.0.
- [240](240-auditing-the-archive-and-the-fleet.md): Auditing the archive and the fleet.
- [159](159-a-second-reading.md): A second reading of loosened checks.
- [187](187-a-second-reading-of-the-billers-tests.md): A second reading of the biller's tests.
- [201](201-stalls-on-the-release.md): Tests of stalls are run against release 0.1.
- [237](237-a-second-reading-of-the-fault-tests.md): A second reading of the fault tests.
- [349](349-a-second-reading-for-0-4.md): A second reading of the tests that changed for 0.4.0.
- [350](350-the-short-suite.md): The short suite.
- [575](575-judging-the-remaining-promises.md): Judging the remaining promises.
- [607](607-a-second-reading-of-loosened-black-box-rules.md): A second reading of the loosened black-box rules.
- [1311](1311-one-check-from-outside.md): The black-box check takes over from the audit.
- [1370](1370-ci-in-lanes.md): CI runs its jobs side by side, in lanes.
- [1382](1382-the-black-box-check-after-the-required-facts.md): What the black-box check showed of 0.6.0, and where it became weaker.
- [1440](1440-closing-at-the-cutoff.md): The biller closes at the cutoff, and paces a returning backlog by what it bills.
- [1820](1820-amendments.md): Voids and credits are amounts in one cell's ledger. Taken out by 2090.
- [1520](1520-the-black-box-check-on-too-few-cores.md): The black-box check gives no verdict on time limits when its proxy is short of a core.
- [1885](1885-a-second-reading-of-numbered-blocks.md): No numbered event was misread on real processes, and what a blackout with wrong clocks now costs.
- [1990](1990-the-figures-of-0.6.0.md): Every run of this release on one machine, beside 0.5.0.
- [1970](1970-the-outside-check-of-0-6.md): Amendments and sums seen from outside, a starved proxy, and every run's verdict.
- [2130](2130-ids-without-claims.md): Databases that share their ids go by evidence or refuse, and what claims in the cells would add.

## Suspicions that were looked into

[The biller's database](suspicions-billdb.md), [enrolling and grants](suspicions-copies.md), [recovery and the archive](suspicions-recovery.md), [replicas](suspicions-replicas.md), [the billing rules](suspicions-rules.md), [the list of sandboxes](suspicions-tracker.md), [seeds of the simulation](suspicions-simulation.md), [the limits](suspicions-at-the-limits.md).
