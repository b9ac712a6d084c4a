# 2390: the full-size return under other windows and faults

**The questions.** [2190](2190-the-return-and-the-tail-at-full-size.md) ran `fleet-return` only with windows of 10 s, a standby, and kills. Do bills go on, and stay right, under the default hourly windows in each closing mode? With a biller that freezes in the return, or has no standby? With many times the tenants and lines, and a distant database? One machine holds at most a quarter of that return.

`big-fleet` has never passed its check, and has run neither with the quota of late events nor with [repeated definitions](bugs/bug-5440-a-damaged-definition-loses-intact-events.md). Does it keep every promise with them, and does its return still end? Its 100,000 hosts need over a hundred machines.
