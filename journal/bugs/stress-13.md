# stress-13: a port scan took 800 MiB and a core on the spacecraft

Status: open. Fixed for ports that refuse. A scan of 20,000 ports that drop their SYNs still takes 768 MiB on board.

Found by a model tester of stress.

**Symptom.** 20,000 streams to closed ports kept 40,000 goroutines dialling until their deadline. A payload's scan of a device took up to 3 cores of the gateways.

**Cause.** Dials were limited for each port only, and on a gateway not at all.

**Fix.** A class dials at most 256 targets. Beyond 128, a refused dial becomes an offer again, without a goroutine (`edge/dialsuspension.go`). It dials before any later stream to its target, and otherwise in turn, 32 targets a second.
Gateways use the same queue. Afterwards the spacecraft had 284 goroutines, 0.29 cores and a peak of 191 MiB, and the gateways used 0.5 cores.

Ports that do not answer at all are not suspended. If every dial is silent, the limit doubles each second, so that a stream to an open port behind them still connects. Such a scan is as costly as before.
Suspending them by time would break the order of connections to a payload that was only off. A safe bound must first find a later port that answers, with probes that hold no stream, and then prove each batch silent. That was not attempted.

**Test.** `TestRefusedDialsToManyPortsAreSuspendedInOrder`.

**Cost.** With streams waiting for N closed ports, a port that opens is noticed after up to N/32 s, unless a new stream is sent to it.
