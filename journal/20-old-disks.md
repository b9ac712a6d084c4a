# Old disks: the restart gate and what it costs

## The problem

Raft assumes that a replica remembers its votes and acknowledgements. Say A is down, the leader and
B commit, B is rolled back and the leader dies. A and B are then a majority that lacks landed events.
With the gate taken out, `TestP1AnOldDiskAndALaggardFormNoMajority` elects exactly that leader.

## The rule

A replica that cannot prove its disk current waits for reports, made after it started, from enough
peers that every majority it was part of includes one. It then keeps a *fence* on disk: the highest
reported term counts as voted in, and it votes for no log behind the best reported. Every message
echoes a number that its recipient drew at start, so nothing from before the restart counts.

## Where the paper design changed

- **Three reports of four were not enough.** The missing peer may be a leader that still counts the
  forgotten acknowledgement, and a slow follower can complete that majority after it has reported. So
  a replica that passes with a peer missing first has the reporters move to a new term. The same step
  resets a leader's record of an old disk, which the library offers no call for.
- **A disk that the witness knows is old keeps its id and its log.** The design had it rejoin as an
  empty one. That needs the same two peers, copies the whole retained log, and discards data just
  when it may be scarce. The witness's last entry joins the fence instead.
- **A fence must be able to come down.** The best reported entry may never have been committed, and
  may then be lost everywhere. The seeded cluster found cells with no leader for that reason. A fence
  now drops to what the peers report later, unless two disks are known to be old.

## The cost

On the simulated clock, one seed each (`go test ./internal/store/consensus -v -run 'PowerCut|Rebooted'`):

| Case | Until it serves |
| --- | --- |
| A follower reboots in a healthy cell | 0.1 s, with no election |
| Three or five return from a power cut | 0.5 to 0.6 s |
| Four of five return | 1.5 s |
| Of three, one reboots while another is dead or empty | Until that one returns, or `cell vouch` |

The last row is the price: plain Raft would go on. Random runs meet it often, as a wiped disk followed
by a reboot before the copy is done. With a large log that window is the length of the copy, which is
the case for five replicas.

## What the seeded cluster found

`TestP3RandomFaults` mixes kills, power cuts, cuts, pauses, slow and full disks with one replica that
loses data. The first run of 6,000 seeds had no divergence and 11 cells that never healed:

| Cause | Fix |
| --- | --- |
| A fence that nobody could meet | It comes down, as above. |
| A fence dropped requests for votes silently, so the candidate never learnt of the higher term | Terms also spread through the reports. |
| The commit index was not saved, so a restart fell back to members several changes old | Changes of members are noted in the state file. This one could also have split a majority. |
| The test's operator failed to vouch | The test. |

A later run found a crash between emptying the log and saving a peer's checkpoint, which left neither.
The checkpoint now goes first. A run of 10,000 found a replica with the longest log and no checkpoint,
whose peers had only older ones and no leader to tell them what was committed. They now learn that
from where its log starts. After that, 10,000 seeds passed (`-run P3Random -seeds 10000`).

Seven bugs were planted, one at a time, and the package's tests failed on each: no gate, no fence, an
acknowledgement before the sync, a witness that is not compared, no new term, a query answered without
a majority, and no saved commit. Forty random seeds alone caught four of them; the others need their
scripted cases.
