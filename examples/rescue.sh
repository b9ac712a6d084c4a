#!/bin/sh
# An example program for `plimsoll rescue --run`. It is given the cell, the host and the epoch.
#
# It powers the machine off, attaches its disk here, and tells the rescuer where the journal is.
# `machines` stands for your own inventory or cloud command. Each step must be safe to run twice at once.
set -eu
cell=$1 host=$2 epoch=$3
mountpoint=${RESCUE_MOUNTS:-/mnt/plimsoll}/$cell/$host/$epoch

# Only the answer may go to standard output. Whatever goes to standard error is logged.
exec 3>&1 1>&2

# A host's epochs can be on different disks, so ask about the disk that has this epoch's journal.
# If your inventory cannot tell that, it must say `destroyed` only once every disk that the host has had is.
disk=$(machines disk-state "$host" "$epoch")
# A host that is up again has a new disk, and is at work. Neither a reboot nor a power-off would reach the old disk.
if [ "${RESCUE_HOST_UP:-}" = true ] && [ "$disk" != destroyed ]; then
	disk=elsewhere
fi
case $disk in
destroyed)
	# The rescuer acts on this only with --declare-lost, and it cannot be undone.
	echo '{"destroyed": "the inventory lists its disk as destroyed"}' >&3
	;;
detachable)
	# This must not return until the machine is off: "stopped" is our word that it is.
	machines power-off --wait "$host"
	# Its own disk, never a snapshot, which may lack the last events.
	machines mount-disk "$host" "$mountpoint" "$epoch"
	printf '{"dir": "%s", "stopped": true}\n' "$mountpoint/var/lib/plimsoll/agent" >&3
	;;
elsewhere)
	# The disk has been taken out, so a reboot would not land it. It is left to an operator.
	echo "the disk of $host/$epoch is not in its machine"
	;;
*)
	# Its agent lands the journal when it is back. If it stays away, we are asked again.
	machines reboot "$host"
	;;
esac
