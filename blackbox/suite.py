"""The scenarios that the whole check runs."""

import dataclasses


@dataclasses.dataclass(frozen=True)
class Scenario:
    name: str
    kind: str  # a scenario of lab/scenarios.py
    seconds: int  # of load
    options: str  # of `python3 -m blackbox.lab`
    from_release: bool = False  # whether it begins on release 0.3.0


COMMON_OPTIONS = ["--grants", "--local-ids", "--level2"]
# A scenario's seed is the first seed plus its index, so add new ones at the end.
SCENARIOS = [
    Scenario("calm", "calm", 50, "--store-bytes 64MiB"),
    Scenario("random", "random", 220, "--retain 20"),
    Scenario("clock-copy", "random", 150, "--lanes clock,copy"),
    Scenario("losses", "losses", 60, ""),
    Scenario("recover", "recover", 130, ""),
    Scenario("recover-archive", "recover", 130, "--from-archive"),
    Scenario("rolling", "rolling", 220, "--retain 20", from_release=True),
    Scenario("rolling-packed", "rolling", 180, "--store-bytes 64MiB --lanes replica,disk,host", from_release=True),
    Scenario("upgrade-recover", "recover", 150, "", from_release=True),
    Scenario("upgrade-recover-archive", "recover", 150, "--from-archive", from_release=True),
    Scenario("lines", "random", 130, "--lines --late --lanes replica,host,biller"),
    Scenario("lines-sliced", "random", 130, "--lines --late --window 20 --lanes host,copy"),
    Scenario("disposable", "random", 170, "--lines --landed --lanes spot"),
    Scenario("disposable-storm", "random", 170, "--lines --landed --lanes spot,replica,host"),
    Scenario("standby", "random", 150, "--lines --late --lanes standby,host --only kill,restart,pause"),
    Scenario("spares", "random", 170, "--lines --store-bytes 64MiB --lanes spare"),
    Scenario("lazy", "random", 130, "--lines --landed --cells 1 --crowd 200 --lanes spot,host"),
    Scenario("packed", "random", 150, "--lines --store-bytes 64MiB --lanes replica,damage,archive --only replica"),
]
