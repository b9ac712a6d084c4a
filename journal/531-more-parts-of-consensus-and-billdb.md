# More parts of consensus and of the billing database

`consensus` had grown to 4,930 lines outside its tests, and `billdb` to 5,850. The aim is not much over 4,000. These parts needed neither `Core` nor `DB`, and moved with no change of behaviour or format.

| From | Package | Job |
| --- | --- | --- |
| `consensus` | `peermsg` | The messages between replicas |
| | `parcels` | Reading, joining and storing a copy of a peer's log |
| | `raftlog` | Runs of entries in memory, and their encoding |
| | `restartgate` | The rule of the restart gate |
| `billdb` | `dbconn` | The database's address, libpq's settings and TLS |
| | `sqlitefile` | Opening and guarding SQLite's files |
| | `billtext` | The text of sheets and pieces |

That left 4,330 and 4,550 lines. Nearly all the rest of `consensus` is methods that share Raft's state. The rest of `billdb` shares one schema and one transaction type. Moving its readers or migrations out would export both, so they stayed.

A search for repeated code found one loop that this release had written twice, over pages of bills. It is now `ahead.Pages`.

The header `Plimsoll-Ids: timed` serves only trackers of release 0.3. It stays, because that release documented it, and such a tracker's retries rely on it.
