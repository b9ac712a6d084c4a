"""Builds the programs under test."""

import pathlib
import subprocess
import tempfile

REPOSITORY = pathlib.Path(__file__).resolve().parent.parent
RELEASED = "3b923f02"  # release 0.6.0


def build(package: str, out: pathlib.Path, source: pathlib.Path = REPOSITORY) -> None:
    subprocess.run(["go", "build", "-trimpath", "-o", out, package], cwd=source, check=True)


def build_released(out: pathlib.Path) -> None:
    """Builds the last release from the repository's history."""
    archive = subprocess.check_output(["git", "archive", RELEASED], cwd=REPOSITORY)
    with tempfile.TemporaryDirectory() as source:
        subprocess.run(["tar", "-x", "-C", source], input=archive, check=True)
        build("./cmd/plimsoll", out, pathlib.Path(source))
