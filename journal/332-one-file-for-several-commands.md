# One config file for several commands

**Problem.** A key or variable reached every command with a flag of that name, and `host`, `retain`, `dir`, `listen`, `max-bytes`, `from`, `to`, `name`, `timeout` and others each have several meanings (bug 506). The manual promises that one file can serve several commands, and has `bills` and `status` read the biller's file.

| Option | Result |
| --- | --- |
| Rename the flags | Breaks every script. |
| Require a section for each command | Breaks every config file. |
| Give each name one owner | `retain` and `dir` each have two services that need them. |
| Decide from the settings beside it, with sections for what is unclear | Chosen. |

A setting is another command's if the same source configures that command, and has a key that the running command lacks. The running command then leaves the setting out and says so. If the source speaks for both, the command exits 2 and asks for a section. The file and the variables are judged apart: pooling them made `PLIMSOLL_HOST` take `dir` away from a replica's own file.

A name has a meaning of its own for each command unless `meanings.go` lists it, so a new flag is safe by default.

**Limit.** A lone `PLIMSOLL_RETAIN` has nothing beside it to say whose it is, and goes to both `store` and `archive`. A lone `host` is refused by `read`.
