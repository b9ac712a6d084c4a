"""Copies, restores, damages and destroys the files of replicas and journals."""

from __future__ import annotations

import contextlib
import glob
import os
import random
import shutil
import struct
import subprocess
import time
import uuid

from blackbox.lab.processes import remove, sig, up
from blackbox.machine import Node


def backup(n: Node) -> None:
    """Copies the replica's directory at one instant, as a disk snapshot would."""
    shutil.rmtree(n.data + "/backup", ignore_errors=True)
    sig(n, "STOP", "store")
    try:
        time.sleep(0.1)
        subprocess.run(["cp", "-a", n.data + "/store", n.data + "/backup"], check=True)
    finally:
        sig(n, "CONT", "store")


def empty(n: Node) -> None:
    """Destroys a stopped replica's directory."""
    shutil.rmtree(n.data + "/store", ignore_errors=True)


def restore(n: Node) -> None:
    """Puts the backup in place of a stopped replica's directory."""
    empty(n)
    subprocess.run(["cp", "-a", n.data + "/backup", n.data + "/store"], check=True)


def reboot(n: Node) -> None:
    """After a power loss: removes the witness, as a real boot would, and starts everything."""
    shutil.rmtree(n.path("witness"), ignore_errors=True)
    up(n)


def new_boot(n: Node, host: str) -> None:
    """Makes a stopped journal's mark name an earlier boot. This knows version 1 of that file."""
    with open("/proc/sys/kernel/random/boot_id", "rb") as boot, open(f"{n.data}/{host}/mark", "r+b") as f:
        mark = bytearray(f.read().replace(boot.read().strip(), str(uuid.uuid4()).encode()))
        for at in 0, 4096:
            crc = 0xFFFFFFFF
            for byte in mark[at : at + 8] + mark[at + 12 : at + 12 + struct.unpack_from("<I", mark, at + 4)[0]]:
                crc ^= byte
                for _ in range(8):
                    crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
            struct.pack_into("<I", mark, at + 8, crc ^ 0xFFFFFFFF)
        f.seek(0)
        f.write(mark)


def copy_journal(n: Node, host: str, to: str) -> None:
    """Copies a running agent's files at one instant."""
    shutil.rmtree(to, ignore_errors=True)
    sig(n, "STOP", "agent-" + host)
    try:
        time.sleep(0.1)
        subprocess.run(["cp", "-a", f"{n.data}/{host}", to], check=True)
    finally:
        sig(n, "CONT", "agent-" + host)


def restore_journal(n: Node, host: str, backup: str, aside: str | None = None) -> None:
    """Puts a backup in the place of a stopped journal. That is moved aside, or else overwritten in place, which destroys it."""
    journal = f"{n.data}/{host}"
    if aside:
        os.rename(journal, aside)
    for name in set() if aside else set(os.listdir(journal)) - set(os.listdir(backup)):
        os.remove(f"{journal}/{name}")
    subprocess.run(["cp", "-aT", backup, journal], check=True)
    remove(n.path(host + ".resume"))


def damage(n: Node, folder: str, back: int) -> None:
    """Flips a byte of a segment: of the newest, so many bytes before its end, or with 0 anywhere in any."""
    files = sorted(
        glob.glob(f"{n.data}/{folder}/*.seg")
        + glob.glob(f"{n.data}/{folder}/*.pack")
        + glob.glob(f"{n.data}/{folder}/*.cat")
    )
    with contextlib.suppress(FileNotFoundError), open(files[-1] if int(back) else random.choice(files), "r+b") as f:
        data = f.read().rstrip(b"\0")
        if len(data) > int(back):
            f.seek(at := len(data) - int(back) if int(back) else random.randrange(len(data)))
            f.write(bytes([data[at] ^ 0x55]))


def damage_text(n: Node, host: str, text: str) -> None:
    """Flips a byte of the record of a stopped journal that has that text."""
    for path in glob.glob(f"{n.data}/{host}/*.seg"):
        with open(path, "r+b") as f:
            if (at := f.read().find(text.encode())) >= 0:
                f.seek(at)
                f.write(b"?")
                return
    raise LookupError("no record has " + text)


def set_aside(n: Node, host: str, to: str) -> None:
    """Takes a stopped host's journal away, so that its agent starts with an empty directory."""
    os.rename(f"{n.data}/{host}", to)
    shutil.rmtree(n.data + "/witness")
    remove(n.path(host + ".resume"))


def wipe(n: Node, host: str) -> None:
    """Destroys a stopped host's journal. The checker then excuses what a declared loss covers."""
    shutil.rmtree(f"{n.data}/{host}")
    n.change("disk", n.now())
    remove(n.path(host + ".resume"))
