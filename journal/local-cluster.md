# Local cluster

**Problem.** Demos, tests and benchmarks need up to 332 real processes on one machine, without root, several clusters at a time.

**Ports.** Binding port 0 and passing the number on races with other clusters, and an outgoing connection can take the port of a killed node.
A cluster instead takes random blocks of 16 ports below the ephemeral range, and its launcher listens on the first port of each as a lock.
A private address in 127.0.0.0/8 would also protect a stopped cluster, but proxy exclusions and browsers treat 127.0.0.1 specially.
The cost: a resume fails, with a clear error, if another cluster has taken the block (1 in 1,400 for each running cluster).

**Faults without root.** Packet filters need root, so partitions and backhaul delay are applied inside the node, above TLS. They are silent,
but leave TCP healthy: the kernel's retransmission backoff after a real partition is not exercised.

**The radio follows the plan.** The first design polled the plan and rewrote each radio's schedule. Giving carrier to whatever a station
tracks needs no polling. A workload's radio conditions still make the truth differ from the plan.

**Readiness** asks every gateway. The health endpoint only shows a quorum, and a second wipe must wait until the first gateway has caught up.

**Scale.** `up --fleet kovarra`, one run on 32 shared cores: ready after 4.1 s. With a 500 kB echo verified on each of 27 spacecraft in
contact, all processes had 7.7 GiB of RSS, or 1.9 GiB with shared pages counted once (PSS). Without traffic they used 2.5 and 4.1 cores
in two runs; in the first of those, stations 1.0, radios 0.6, gateways 0.5, spacecraft 0.3 and the launcher 0.1.
The likely cause is the modem status that each contact sends every 20 ms; that was not isolated.

## Does each test detect the loss of its mechanism?

| Promise | Change to the product | Result in `test/` |
|---|---|---|
| P1 | The edge acknowledges on receipt | Both tests fail: bytes acknowledged without a majority, and bytes lost |
| P2 | The station's gate is always open | Passes, because the station also deletes the pass at LOS. Without the gate's deadline, the tests in `internal/node/station` fail |
| P2 | The station keeps a pass for a minute after LOS | Fails: the radio still has lock. This assertion was added after the row above |
| P3 | An exhausted window produces no refusal | Fails: no event |
| P4 | No replay window | Fails: the first datagram is echoed twice |
| P5 | No expiry | Fails: `send --wait` never returns |

The P3 test found a fault. After its queue had drained, a new stream was still refused. The first guess, a delivery report still in flight, was
wrong: waiting for the report changed nothing. The idle connection held the whole queue as unused credit, because the cap applied to each grant and not to their sum.

The P2 test found one in the simulated radio, in one run under load: lock returned 3 s after LOS. The radio took a tracking message that
a pause had delayed for a step of the station's clock, and shifted the pass by the delay. A step must now persist for 500 ms.
