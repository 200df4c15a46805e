# guards4-2: a spacecraft that was killed during a disk stall took no update

- **Found by:** a model tester, in the fix of [guards3-2](0.4-guards3-2.md).
- **Symptom:** In rescue mode, each update ended `rolled_back`, with "open TUN interface: device or resource busy".
- **Cause:** The killed process could not exit. Besides the lock of `data_dir`, it kept its devices and addresses, which the trial opens.
- **Fix:** While that lock is taken, a trial accepts a device or an address that is in use. Every other error still fails it.
- **Test:** `TestTrialPassesWhileAnEarlierProcessKeepsItsAddress`.
- **Cost:** Such a trial takes 2 s longer. It misses that a third program has the device, which the supervisor's fallback then covers.
