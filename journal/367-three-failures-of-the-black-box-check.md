# Three failures of the black-box check

The check ran ten scenarios side by side on a busy machine, with seeds from 91100. None of its failures was traced to a change since release 0.3.0. Neither the product nor the checker was changed.

## Five times placed about an hour early

This is [bug 770](bugs/bug-770-a-worked-out-time-goes-by-another-clock.md). Two small tests give the same errors on the source of 0.3.0. The released binary fails the same line with the same seed, for three events. Those were dated 90 s ahead of a right clock, and were corrected by an earlier fast clock's error of one or two hours.

## Three events of a "healthy" host were moved

In both recoveries after an upgrade, events with no grant were moved up to the start of their new grant, by 0.8 s and 1.8 s. The checker allows that only near a fault that it injected, and the last had ended over 10 s before.

The hosts were in fact away. Each logged "no word from the store" within 1.5 s of the event, and took 1.7 s or 2.6 s to reconnect. Other claims got `no_grant`. Such a move is [a stated limit](../docs/reference/limits.md#when-an-event-is-moved), also in 0.3.0. Each event kept its `reported_time`, and every total was right.

Hosts of both cells lost their links within half a second, and followers lost their leader with no election. The two runs stalled 4 s apart, and appends, which pass no proxy, were still answered in milliseconds. The cells of a run share the check's proxy, which is one Python thread, so that thread was probably starved. No record times the proxy, so this is an inference. The check should record its proxy's pauses as faults.

## Two planted faults were missed

- "A window closes early" dates a sighting of a closed window 5 s earlier. The busy watcher saw that window 6.2 s after it closed, so the changed record was still true. Dated 1 s before the window's end, the plant is caught.
- "`--after-commit` skips a row" removed a row of a window 6.8 s before the last append. The checker does not look for skipped rows in the last 10 s, so it is blind there. An earlier row is caught. Without the 10 s, the same plant is caught, and the unchanged record still passes.
