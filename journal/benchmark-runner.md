# Benchmark runner

**Problem.** Thousands of engineers and hundreds of payloads must be observed on one clock, without the observer becoming the limit.

## Decisions

- **Engineers and payloads are IP stacks inside the runner.** With 1,967 engineers and 805 payloads it takes 1.3 GB and
  half a core to one core at 35 MB/s. Kernel clients would need root, and would hide ACK numbers and windows.
- **128 hosts share a netstack, and engineers on loopback share 256 UDP sockets.** A netstack starts a goroutine for each core, which would be 900,000 for ten fleets on 32 cores,
  and their sockets exceed a limit of 20,000 open files. Each engineer keeps an address of its own. With 12,000 engineers the runner fell from 4.5 to 2.4 GB.
- **Rows are identified by source address and port, not by a header in their content.** A row of one byte, a refused SYN and an
  event can then all be attributed.
- **One health probe for each gateway, not for each client.** 2,000 clients would make 6,700 probes a second. The price is that all
  clients of a gateway move at the same instant, and that the gateways' CPU figure leaves out probes.
- **The drain runs in rounds of six contacts for each core, which share 600 Mbit/s.** The first version gave each spacecraft at least 10 Mbit/s, 3 Gbit/s in all.
  On an overloaded machine delivery then fell to under 1 MB/s. Limiting only the rate left 300 simultaneous links, which
  saturated 8 cores at 7 MB/s.

## Wrong guesses

- *Any delivered byte is progress.* A spacecraft sends held-back bytes one at a time for 170 minutes, which would keep the drain of
  a stalled stream running. Single bytes no longer count.
- *Every radio record names its spacecraft.* The last write of a killed station arrives after its contact is forgotten, and was
  reported as a violation of P2. The runner now finds the spacecraft through the contact ID.
- *A failed pass never has lock.* Its station tracked it 15 ms longer than the loss of carrier lasted, so it locked and sent a frame,
  which broke P2. The checker was right and the simulation wrong: a loss of carrier now extends 0.5 s beyond its contact.
- *A busy machine gives approximate figures.* At a load average of 120 to 340 on 32 cores, the standard workload's uplink yield was 0.38.

## What the first runs found

- A command saved while its spacecraft was down ended `failed`. The ground released it to the old session as soon as lock returned,
  which was earlier than the upper bound on the new boot's start. After a contact regains lock, the link now releases nothing until
  the spacecraft answers. That costs one round trip there, and nothing at AOS.
- A stream was reported `expired` after a spacecraft restart: the payload's ACK released bytes that the rebuilt connection had yet to read.
- A resumed gateway silenced a client for 15 s.
- WireGuard buffers of up to 515 MB kept gateways above their memory limit, and garbage collection took 49 % of their CPU time.
