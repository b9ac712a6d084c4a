"""PostgreSQL fails over to a replica that lacks its last commits, while billers fail too."""

import os
import shutil
import subprocess
import time
from collections.abc import Iterator

from blackbox.faults.biller import Biller
from blackbox.faults.lane import Lane
from blackbox.lab.services import AS_POSTGRES, PG
from blackbox.machine import note


def run_as_postgres(program: str, *args: str) -> bool:
    return subprocess.run([*AS_POSTGRES, f"{PG}/{program}", *args], cwd="/").returncode == 0


class Failover(Biller):
    faults = ["kill", "kill_both", "pause", "commit_kill", "commit_unanswered", "database_crash"]
    rest = (1, 4)

    def deal(self) -> Iterator[str]:
        for fault in Lane.deal(self):
            yield self.deck.choice(["promote", "promote_with_no_biller"])
            yield fault

    def promote(self, billers_away: bool = False) -> str:
        n = self.fleet.nodes["db"]
        primary, replica, start = n.data + "/pg", n.data + "/replica", time.time()
        assert run_as_postgres(
            "pg_basebackup",
            f"--dbname=postgres://postgres@127.0.0.1:{n.postgres}",
            "--pgdata=" + replica,
            "--checkpoint=fast",
            "--no-sync",
        )
        time.sleep(3 + self.seconds)  # the replica receives none of these commits
        if billers_away:
            self.on("pg", "kill", "tally", "rival")
        self.on("db", "crash")
        note(n, "commits lost", t0=start)
        shutil.rmtree(primary)
        os.rename(replica, primary)
        open(primary + "/standby.signal", "w").close()
        self.on("db", "up", "postgres")
        self.fleet.until(
            "db",
            "start as a replica",
            lambda: run_as_postgres("pg_isready", "--host=127.0.0.1", f"--port={n.postgres}"),
        )
        assert run_as_postgres("pg_ctl", "promote", "--pgdata=" + primary)
        if billers_away:
            time.sleep(3)  # the consumers are ahead of the database meanwhile
            self.on("pg", "up", "tally", "rival")
        return "db"

    def promote_with_no_biller(self) -> str:
        return self.promote(billers_away=True)
