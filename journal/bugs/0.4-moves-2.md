# moves-2: a writer that is moved for balance as disks stall gets its zero window late

- **Found by:** a model tester, with three gateways and 45 stock WireGuard devices that write 100 bytes every 0.5 to 4 s. One gateway was restarted. At the first offer to it, two or three disks were frozen for 18 s.
- **How it showed:** in three runs, 1, 7 and 11 writes had neither an ACK nor a zero window for 10 to 18 s. In a run with no offer in progress, every writer had its zero window after 7 s. With 0.4, which moves no
  writing device, that took 8.1 s in one run. No byte was lost.
- **Cause, by reading:** the client roams at the receiver's initiation, but the receiver's claim cannot commit. The owner takes the client back after 2.3 s. The kernel repeats the write at its next timeout,
  3 or 6 s after the first, and only then does the 7 s timer of `slow_commit` start. If the claim has just committed, the rebuild waits for the whole stall.
  The guarantees exempt a client that changes gateway while its shard saves nothing, but here the cluster causes that change.
- **Still open, without a test.** No fix was tried. A gateway could make no offer while one of its commits is overdue. That would leave the offers of the stall's first moments.
