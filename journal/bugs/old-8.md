# old-8: bucket exports took 0.9 GiB for each customer

Found by a model tester of the known bugs.

**Symptom.** 33 kB of inbox streams that declared files of 256 GiB took a gateway to 980 MiB.

**Cause.** Each of a customer's 8 uploads had 4 buffers, sized by the declared length.

**Fix.** All uploads of a process share 64 MiB of buffers. A part that does not fit is streamed, so nobody waits for another customer's store. Each customer has one stream of its own, and all share 7 more.

**Test.** `TestUploadBeyondTheBufferBudgetIsStreamed`.

**Cost.** A streamed part is not concurrent or repeatable, and TLS or signed chunks protect it in place of an MD5. Each exporting customer still adds one decompression window of up to 16 MiB.
