# Bug 107: `TestPingNoticesAHungDisk` failed now and then

**How it showed.** "Ping passed a sync that never returns", once in five full runs on a busy machine.

**Cause.** The test was wrong. It hung whichever sync came first after the enrolment, and then pinged once. That is nearly always the
mark's, but the shipper saves its list of replicas at about the same moment, and holds no lock meanwhile. With that sync hung on purpose,
the first ping passed 12 times of 12. It was right to: no append waited yet.

**Fix.** The test hangs the first sync of any file but that list, and still demands that the very next ping waits. A second test hangs the
disk in a file that is not the journal's, and demands that pings come to wait, as the watchdog needs. The product is unchanged.

**Who found it.** The review of release 0.2.0, by a model.
