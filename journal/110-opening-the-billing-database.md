# Opening the billing database

Five faults had one cause: the biller took whatever `--db` led to for its own, healthy database.

| Seen | Choice | Not chosen |
| --- | --- | --- |
| `host=… password=…` became a SQLite file of that name, and a URL that did not parse was printed in part. | Keywords mean PostgreSQL. What only resembles settings is refused. No error quotes the settings or the driver's complaint about them. | Redacting: in settings that do not parse, the password can be anywhere. |
| A remote server was used with no TLS, or unverified. | `verify-full` is the default off loopback, and less needs `--insecure`. | Refusing a URL with no `sslmode`: the manual's own example has none, and works with a public certificate. |
| `CREATE TABLE IF NOT EXISTS` adopted another program's `provisional`, and emptied it. `search_path=eu,public` used the bills in `public`. | Plain `CREATE`, under a lock, in the first schema only. If the path comes from the server and the bills are in a later schema, it asks: starting afresh would bill everything again. | A prefix on every name, which would break users' SQL. |
| A read-only session was kept for good. | The driver closes a session at SQLSTATE 25006. | Checking each new session for writability. Behind a pooler that refuses the session and leaves it in the pool. It is used only to choose among several hosts. |
| Named statements clashed in PgBouncer (42P05). | Unnamed statements, with their descriptions cached: still one round trip. | The simple protocol, which sends shards as hex. |
| Commits went on into a SQLite file that a restore had unlinked. | The three files are compared with those opened, before and after each transaction, and the biller exits. | Reopening: the new file may pin other cells, and a start already checks all that. |

Two wrong guesses. Changing the driver's mode was not enough for PgBouncer, since `database/sql`'s own
`Prepare` still makes a named statement. And a whole biller under load got over a read-only spell even
before the fix, by luck, as it opened other sessions. The test that tells the two apart uses one session.

A backup that is copied over the open file in place keeps its inode. [Another check](160-a-backup-over-an-open-file.md) notices that.
