"""Starts, signals and stops a machine's processes. It ends only processes that it started, by their ids."""

from __future__ import annotations

import contextlib
import ctypes
import os
import signal
import struct
import subprocess
import sys
import time

from blackbox.lab.services import chosen, client_command, services
from blackbox.machine import Node, note


def pids(n: Node, name: str) -> tuple[int, int] | None:
    """(supervisor, child), if the supervisor is still ours."""
    try:
        sup, child = map(int, open(n.path(name + ".pid")).read().split())
        if open(f"/proc/{sup}/cmdline").read().endswith(f"supervise\0{n.rec}\0{name}\0"):
            return sup, child
    except (OSError, ValueError):
        pass
    return None


def set_clock(child: subprocess.Popen[bytes], seconds: int) -> None:
    """Offsets the wall clock of our own child, as faketime would if Go used libc. x86-64 only."""

    def vdso(pid: int | str) -> int:
        return int(next(line for line in open(f"/proc/{pid}/maps") if "[vdso]" in line).split("-")[0], 16)

    entry = (ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value or 0) - vdso(
        "self"
    )
    with contextlib.suppress(OSError, StopIteration), open(f"/proc/{child.pid}/mem", "r+b", 0) as memory:
        memory.seek(vdso(child.pid) + entry)  # clock_gettime(id, ts); if id == CLOCK_REALTIME: ts.sec += seconds
        memory.write(bytes.fromhex("b8e40000000f0585ff7507488106") + struct.pack("<i", seconds) + b"\xc3")


def supervise(n: Node, name: str) -> None:
    """Restarts a process that exits by itself after a second, as systemd would, and records it."""
    ending: list[int] = []
    p: subprocess.Popen[bytes]
    signal.signal(signal.SIGTERM, lambda *_: ending.append(1))
    libc, movable = ctypes.CDLL(None), n.clocks and name.startswith(("store", "agent"))
    signal.signal(signal.SIGUSR1, lambda *_: set_clock(p, n.offset()))
    while not ending:
        command = services(n)[name]
        with open(n.path(name + ".log"), "ab") as out:
            p = subprocess.Popen(
                command, stdout=out, stderr=out, preexec_fn=(lambda: libc.ptrace(0, 0, 0, 0)) if movable else None
            )
        if movable:  # it waits at its first instruction
            os.waitpid(p.pid, 0)
            set_clock(p, n.offset())
            libc.ptrace(17, p.pid, 0, 0)
        with open(n.path(name + ".pid"), "w") as f:
            f.write(f"{os.getpid()} {p.pid}")
        note(
            n,
            "started",
            name=name,
            flags=[a for a in command if a in ("--grants", "--local-ids", "--by-tenant", "--ack=landed")],
        )
        rc = p.wait()
        if not ending:
            note(
                n,
                "exited",
                name=name,
                rc=rc,
                said=open(n.path(name + ".log"), errors="replace").read()[-300:].strip().split("\n")[-1],
            )
            time.sleep(1)


def up(n: Node, *prefixes: str) -> None:
    started = {}
    for name in chosen(n, prefixes):
        if not pids(n, name) and (prefixes or not os.path.exists(n.path(name + ".off"))):
            remove(n.path(name + ".off"))
            started[name] = subprocess.Popen(
                [sys.executable, "-B", "-m", "blackbox.lab.supervise", n.rec, name],
                start_new_session=True,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
    while any(p.poll() is None and not pids(n, name) for name, p in started.items()):
        time.sleep(0.02)


def down(n: Node, *prefixes: str, sig: int = signal.SIGTERM) -> None:
    names = chosen(n, prefixes)
    for name in names:
        open(n.path(name + ".off"), "w").close()
        if p := pids(n, name):
            os.kill(p[0], signal.SIGTERM)
            send(p[1], sig, signal.SIGCONT)
    deadline = time.monotonic() + 15
    while alive := [p for name in names if (p := pids(n, name))]:
        if time.monotonic() > deadline:
            for p in alive:
                send(p[1], signal.SIGKILL)
        time.sleep(0.05)


def send(pid: int, *signals: int) -> None:
    for s in signals:
        try:
            os.kill(pid, s)
        except ProcessLookupError:
            pass


def remove(path: str) -> None:
    if os.path.exists(path):
        os.remove(path)


def kill(n: Node, *prefixes: str) -> None:
    down(n, *prefixes, sig=signal.SIGKILL)


def crash(n: Node) -> None:
    """Stops PostgreSQL in immediate mode."""
    down(n, "postgres", sig=signal.SIGQUIT)


def sig(n: Node, name: str, *prefixes: str) -> None:
    """Signals each process, and then its children: PostgreSQL has one for each session."""
    for s in chosen(n, prefixes):
        if p := pids(n, s):
            send(p[1], signal.Signals["SIG" + name])
            with contextlib.suppress(OSError), open(f"/proc/{p[1]}/task/{p[1]}/children") as f:
                for child in f.read().split():
                    send(int(child), signal.Signals["SIG" + name])


def offset(n: Node, seconds: int) -> None:
    """Offsets the wall clock of this machine's agents or replica, and of nothing else. It needs setup --clocks."""
    assert n.clocks
    n.change("offsets", n.setting("offsets", []) + [[n.now(), int(seconds)]])
    for name in chosen(n, ("store", "agent")):
        if p := pids(n, name):
            send(p[0], signal.SIGUSR1)


def rejoin(n: Node, host: str) -> None:
    """Puts a host whose epoch has left back in service. Its writer's retries go on into the new epoch."""
    open(n.path(host + ".rejoin"), "w").close()
    up(n, "agent-" + host, "writer-" + host)


def op(n: Node, *args: str) -> bool:
    """Runs an operator's command. The checker allows a host to leave only after one."""
    t0 = n.now()
    if "--store" not in args:
        args += ("--store", n.store_flag(n.cell).removeprefix("--store="))
    r = subprocess.run(
        ["timeout", "--foreground", "60", n.setting("bin", n.bin), *args, "--tls-dir", n.tls + "/ops"],
        capture_output=True,
        text=True,
    )
    note(n, "operator", t0=t0, args=args, rc=r.returncode, out=r.stdout + r.stderr)
    print(r.stdout + r.stderr, "rc", r.returncode, "in %.2f s" % (n.now() - t0))
    return r.returncode == 0


def final(n: Node) -> None:
    down(n, "laggard", "verifier")
    subprocess.run(client_command(n, "final"), check=True)
