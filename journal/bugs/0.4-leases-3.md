# leases-3: A small API upload is answered after more than 8 s on a saturated path

Found by a model tester. Open. Release 0.4 has it too.

- **Symptom.** Six uploads of 2 MiB saturated paths of 5 Mbit/s between the gateways, with a round trip of 50 ms and 1 % loss. Uploads of 100 bytes got 200, 503 or 504 after up to 16.6 s, and after up to 10.9 s in release 0.4.
  The slowest took 4.1 s at 20 Mbit/s with 0.1 % loss, and 2.0 s at 100 Mbit/s. No saved byte was lost.
- **Cause, by reading.** The 8 s apply to the write alone. The request also looks the stream up, attaches to it, and looks it up again, each with a timeout of its own. How the time divides between them was not measured.
- **To try.** Nothing was tried. One deadline for the whole request would keep the promise, but turn slow successes into repeats on a path that is already full.
  It would be better to return the stream's state with the attachment and the acknowledgement, so that a request needs neither lookup.
- **Test.** `TestSmallUploadIsAnsweredWithinEightSecondsBySlowShards`, which delays only the lookups, is expected to fail.
