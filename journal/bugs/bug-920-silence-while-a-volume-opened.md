# Bug 920: a stream fell silent while a volume opened

A reader gives up a replica after 0.5 s of silence. A large volume takes longer to open, and the replica sent nothing meanwhile. So a biller that was catching up would leave a sound replica at each volume, for another that had to open its own.

A stream that stands in a volume now gets heartbeats during a read, for up to 10 s. The price is that a reader of volumes waits as long for a disk that has hung. `TestBug920AStreamHasHeartbeatsDuringASlowRead` fails without the fix.
