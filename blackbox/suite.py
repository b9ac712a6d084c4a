"""The scenarios that the whole check runs."""

import dataclasses


@dataclasses.dataclass(frozen=True)
class Scenario:
    name: str
    kind: str  # a scenario of lab/scenarios.py
    seconds: int  # of load
    options: str  # of `python3 -m blackbox.lab`
    from_release: bool = False  # whether it begins on release 0.6.0
    grants: bool = True  # with them and windows this short, hosts send hardly any numbered blocks


# A scenario's seed is the first seed plus its index, so add new ones at the end.
SCENARIOS = [
    Scenario("calm", "calm", 50, "--store-bytes 64MiB"),
    Scenario("random", "random", 220, "--relay --retain 20"),
    Scenario("clock-copy", "random", 150, "--relay --lanes clock,copy"),
    Scenario("losses", "losses", 60, ""),
    Scenario("recover", "recover", 130, "--relay"),
    Scenario("recover-archive", "recover", 130, "--from-archive"),
    Scenario("rolling", "rolling", 220, "--relay --retain 20", from_release=True),
    Scenario("rolling-packed", "rolling", 180, "--store-bytes 64MiB --lanes replica,disk,host", from_release=True),
    Scenario("upgrade-recover", "recover", 150, "", from_release=True),
    Scenario("upgrade-recover-archive", "recover", 150, "--relay --from-archive", from_release=True),
    Scenario("lines", "random", 130, "--relay --lines --late --lanes replica,host,biller"),
    Scenario("lines-sliced", "random", 130, "--lines --late --window 20 --lanes host,copy"),
    Scenario("disposable", "random", 170, "--lines --landed --lanes spot"),
    Scenario("disposable-storm", "random", 170, "--relay --lines --landed --lanes spot,replica,host"),
    Scenario("standby", "random", 150, "--lines --late --lanes standby,host --only kill,restart,pause"),
    Scenario("spares", "random", 170, "--relay --lines --store-bytes 64MiB --lanes spare"),
    Scenario("lazy", "random", 130, "--relay --lines --landed --cells 1 --crowd 200 --lanes spot,host"),
    Scenario("indexed", "random", 150, "--lines --store-bytes 64MiB --lanes replica,damage,archive --only replica"),
    Scenario("consumers", "random", 120, "--lines --late --consumers --lanes failover,delivery"),
    Scenario("consumers-storm", "random", 120, "--relay --lines --consumers --lanes failover,delivery,replica,host"),
    Scenario("joined", "random", 140, "--relay --lines --cells 1 --lanes join,replica"),
    Scenario("trackers", "random", 110, "--lines --trackers --lanes host,replica --only kill,restart,pause,cut_off"),
    Scenario("copies", "random", 150, "--relay --lines --store-bytes 32MiB --lanes replica,disk"),
    Scenario("flood", "random", 110, "--relay --cells 1 --lanes flood"),
    Scenario(
        "daemons",
        "random",
        110,
        "--lines --late --history 20 --lanes daemon,replica,biller --only kill,kill_both,pause",
    ),
    Scenario("small-steps", "random", 100, "--lanes clock,aside --only host_slightly"),
    Scenario("inputs", "random", 50, "--lanes inputs,replica"),
    Scenario("leaving", "random", 70, "--lanes leaving,archive"),
    Scenario("clock-replica", "random", 150, "--relay --lanes clock,replica,disk"),
    Scenario("consumers-billers", "random", 130, "--lines --late --consumers --retain 20 --lanes biller,delivery"),
    Scenario("consumers-recover", "recover", 130, "--lines --consumers --lanes delivery,replica"),
    Scenario("authority", "random", 70, "--lines --lanes authority,host --only kill,restart,cut_off"),
    Scenario("visit", "random", 130, "--lines --lanes visit,replica,biller --only kill,pause,isolate,commit_kill"),
    Scenario("brief", "random", 45, "--lines --late --lanes daemon,replica,biller --only crash,crash_with_agent,kill"),
    Scenario("cutoff", "random", 70, "--lines --late --cutoff pg,lite --lanes host,copy,standby"),
    Scenario("cutoff-losses", "losses", 45, "--lines --cutoff pg"),
    Scenario("cutoff-recover", "recover", 65, "--cells 1 --lines --cutoff pg --lanes host"),
    Scenario("cutoff-recover-second", "recover", 65, "--cells 1 --lines --cutoff lite --lanes host"),
    Scenario("cutoff-drops", "random", 50, "--cells 1 --lines --landed --cutoff pg,lite --lanes spot,biller"),
    Scenario(
        "numbered",
        "random",
        150,
        "--relay --cells 1 --lines --late --lanes replica,disk,host,biller,archive,copy,damage",
        grants=False,
    ),
    Scenario("numbered-recover", "recover", 100, "--relay --cells 1 --lines", grants=False),
    Scenario("numbered-recover-archive", "recover", 100, "--cells 1 --lines --cutoff pg --from-archive", grants=False),
]
