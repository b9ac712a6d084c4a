# A second reading of the loosened black-box rules

[Several rules were loosened after they failed](575-judging-the-remaining-promises.md). This entry compares them with the manual, and reads three failed runs. No rule was changed, and no run was repeated.

## The rules

| Rule | Does the manual support it? | Could it be stricter? |
| --- | --- | --- |
| `guessed` under a slow clock | Yes. A right clock elsewhere can have given that time. | None was found. |
| `guessed` after an empty directory | Yes. Another journal of the host has landed events. | Yes. It excuses every later mark. The manual marks only a time over `--max-skew` from the wall clock, and in the future or at most five minutes after the finding. |
| `forgotten` for a moved sandbox | In part. It names a wake with no claim, a change of boot and a name in two cells. | Yes. It excuses any sandbox seen on two hosts, even a complete migration. Such a listing excuses no changed row. |
| Stripe's listed amounts | Yes, as `not_found`, `unconfirmed` and `credit`. | Yes. Any difference between the sums of the listed credits and the listed charges passes, so a listed credit can hide a double charge. It should be a sum of whole entries. Nothing limits needless entries, or requires `not_found` to precede `verify_before`. |
| C1 | It gives 1 for failed and 2 for wrong usage, and either fits. | No. It requires exit 1 and a message that names `--insecure`. |
| C5 | Yes, since [the manual was narrowed](bugs/bug-1181-a-403-that-needs-no-tls.md). | No. Both remaining cases are probed. |
| A8 | Yes. A recovery "is refused if a majority is up". | Yes. It also accepts any message with `serv`, such as an error about a server. |
| L10 | Yes. The probe changed, and the journal must still verify before its damage. | A second damage to one journal is no longer tried. |
| Three plants of wrong usage | They need no promise. Any busy tenant is as good as one. | Yes. The early `closed_through` now spoils every reply with closed running time, where it spoiled one. It is thus easier to catch. |

## Three failed runs

- **`upgrade-recover`, seed 731708: P10 was kept.** It covers a host that stays connected. The proxy stood still, and each host of cell 1 logged 2.3 to 2.9 s without a connection. The rule counts only events with no grant. The four that the verdict prints, of 19, were appended during those gaps. The rule takes a host to be connected unless a fault was planned. It should count the proxy's recorded pauses as cuts.
- **`states`, seed 731828: delivery to Stripe missed its time limit. This is open.** After a restored state and `verify_before`, it logged nothing for 120 s, and next reported progress 140 s after the confirmation. The amounts passed, with 13 missing and listed. It listed 816 entries as `not_found` and 906 as `unconfirmed`. One read for each, at the documented 20 a second, would take 86 s, so that is the likely cause.
- **`consumers-storm`, seed 731719: the run shows nothing about open usage.** Only 99 requests for usage got 200. One sum could be compared, and it had no running sandbox. No reply was found wrong, and the rule is right to fail such a run.
