# api-14: unread listings took over 1 GiB again

- **Found by:** the rerun of [the earlier case](api-14.md) on release 0.4. A gateway peaked at 1,056 to 1,112 MiB, against the case's 1,024. In a cgroup of the documented size it took 664 MiB, so nothing leaked.
- **Cause:** Once a customer held its share of unread responses, each further listing was still fetched and encoded in full before its 429. That garbage filled a heap that may be five times its live data. A client repeats such a request every second.
- **Fix:** The repeat of a rejected request is rejected at once, for as long as its response would find no room. The case's peak is 528 MiB. The [smaller heap at low allocation rates](0.4-stress-16.md) alone left 1,160 MiB.
- **Test:** `TestUnreadResponsesAreLimitedAndEndAtARevocation`.
- **Cost:** A repeat whose result has become smaller waits until one of the customer's responses ends.
