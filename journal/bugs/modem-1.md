# modem-1: a modem that is slower than configured transmits after LOS

Status: open.

**Found by** the author of the [adapter](../modem-adapter.md), by reading, and reproduced with separate processes.

**Symptom.** A UDP modem at half its configured rate was still transmitting 9.9 s after a pass of 20 s, when the script ended.

**Why.** The adapter models the modem's queue from the configured rate. UDP and plain KISS report no backlog, and cannot recall a frame.

**Test.** The expected failure `modem-1`.
