"""The fleet's certificates change under load, as docs/operating/certificates.md says. No process is restarted for that."""

import os
import pathlib
import shutil
import subprocess
import time

from blackbox.lab.fleet import HOSTS
from blackbox.lab.setup import issue_all
from blackbox.limits import REVOCATION
from blackbox.machine import note
from blackbox.probes.probe import Probe


class Authority(Probe):
    faults = ["replace", "revoke_leader"]
    rest = (3, 8)

    def is_over(self) -> bool:
        return self.dealt >= len(self.faults)

    def certs(self, *args: str) -> None:
        subprocess.run([self.fleet.args.binary, "certs", *args], check=True, stdout=subprocess.DEVNULL)

    def give_everyone(self, file: str, content: bytes) -> None:
        for certificate in pathlib.Path(self.fleet.root, "tls").glob("*/cert.pem"):
            certificate.with_name("new").write_bytes(content)
            certificate.with_name("new").replace(certificate.with_name(file))
        time.sleep(REVOCATION)

    def answers(self, name: str) -> list[int]:
        """The status that each replica of the first cell gives to a certificate's holder."""
        replicas = [self.fleet.nodes[member] for member in self.fleet.members[0]]
        return [n.replica_client(n.replica, 5, name).call("GET", "/v1/status")[0] for n in replicas]

    def replace(self) -> None:
        tls = pathlib.Path(self.fleet.root, "tls")
        shutil.copytree(tls / "watcher", tls / "stale")  # which trusts the new CA too, but is never renewed
        old = (tls / "ca").rename(tls / "previous")
        self.certs("ca", f"--ca-dir={tls}/ca")
        new_ca, old_ca = (tls / "ca/ca.pem").read_bytes(), (old / "ca.pem").read_bytes()
        old.rename(tls / "ca/previous")
        (tls / "ca/ca.pem").write_bytes(new_ca + old_ca)
        self.give_everyone("ca.pem", new_ca + old_ca)
        issue_all(self.fleet.args.binary, str(tls), self.fleet.addrs, list(HOSTS))
        time.sleep(REVOCATION)
        self.fleet.until("db", "serve an old certificate beside new ones", lambda: 200 in self.answers("stale"))
        (tls / "ca/ca.pem").write_bytes(new_ca)
        self.give_everyone("ca.pem", new_ca)
        self.fleet.until("db", "serve a new certificate", lambda: 200 in self.answers("watcher"))
        self.saw("a certificate of a replaced CA", answers=self.answers("stale"))

    def revoke_leader(self) -> None:
        """The cell must go on without it, and it must be able to come back with a new key."""
        tls, leader, began = self.fleet.root + "/tls", self.fleet.leader(0), time.time()
        name = "replica-0-" + leader[-1]
        with self.fleet.using(leader):
            self.certs("revoke", "replica", name, f"--ca-dir={tls}/ca")
            self.give_everyone("crl.pem", pathlib.Path(tls, "ca/crl.pem").read_bytes())
            self.fleet.until("db", "replace a revoked leader", lambda: self.fleet.leader(0) != leader)
            self.saw("a revoked leader", s=self.fleet.ask(leader, "/v1/watermark")[0])
            self.on(leader, "kill", "store")
            os.remove(f"{tls}/{name}/key.pem")
            place = "--addr=127.0.0.1", "--cell=cell-0"
            self.certs("issue", "replica", name, *place, f"--out={tls}/{name}", f"--ca-dir={tls}/ca")
            self.on(leader, "up", "store")
            self.fleet.until(leader, "serve with a new key", lambda: self.fleet.ask(leader, "/readyz")[0] == 200)
        note(self.fleet.nodes["db"], "fault", t0=began, label="replica revoked", target=leader)
