# link-1: a fade of over 10 s ended a busy pass

**Found by** a model tester of the link. After a fade of 12 s, 110 s into a pass, no byte crossed in the remaining 55 s.

**Cause.** The spacecraft had dropped the hop. The station's hellos had 15-bit frame numbers, which a new acceptor cannot expand beyond frame 16,384.

**Fix.** Hellos always have the long header, which 73b1aa6 also accepts.

**Test.** `TestBusyPassResumesAfterALongFade` (linkdriver). Its first form passed without the fix, with a `loss` of exactly 1 and no delay, so it now also asserts that nothing crosses in the fade.

**Cost.** Three bytes in each hello.
