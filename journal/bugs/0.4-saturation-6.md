# saturation-6: a payload's datagram flood makes another customer's commands expire

- **Found by:** a model tester, on release 0.4.
- **Symptom:** On a spacecraft with a quarter of a core, 30,000 datagrams a second made 55 to 61 of another customer's 80 expedited commands expire during a pass.
- **Cause:** Every commit had a batch of up to 2,048 datagrams, and a dial needs several commits in a row. Each refused datagram also cost a copy and an ICMP error, because only the limiter's refusals started the bulk refusal, and a spacecraft has no limiter.
- **Fix:** A leader proposes 32 datagrams of a batch in each turn, so that other commands commit between them. Refusals with `slow_commit` start the bulk refusal too; by itself, that changed nothing (60 of 80 expired). A smaller batch was rejected, because it would limit the rate on a slow disk.
- **Test:** `TestBatchOfDatagramsLetsAnotherCommandIntoTheLog`.
- **Cost:** None known. With a quarter of a core, all 80 commands arrived, up to 1.3 s late in one run, and 8.6 s in one with a profiler. Beside six busy loops on a shared CPU, they were 2 s late in one run, and 46 expired in another; release 0.4 had 50 expire. Reading the flood still takes a third of the process's CPU time, and the payloads share the queue of the TUN device.
- **Still open:** A later model tester repeated the six busy loops on a loaded host: 71 of 80 commands expired, and none without the flood. The variant has no Go test, since its result depends on the kernel's scheduler. Next, try to stop reading a payload's device while its datagrams are refused, so that the kernel drops the flood at no cost to the process.
