# scale-5: a customer with many new connections is refused within its share

- **Found by:** a model tester, at a gateway's failure. It is open.
- **Reproduction:** Two customers offer 30,000 small writes a second each, and a third 1,500 commands, to three starved gateways of one core. The checker counted 4,654 refusals within a share. The first came 5 s before the kill, so the fault is not the trigger.
- **Cause:** The two count in different units. The limiter shares CPU time: an open costs as much as 8 writes, and writes that TCP has merged cost one. The checker shares operations: an open is one, and merged writes count singly.
  A paused writer's goodput stays near its demand, because its writes merge. So by the checker, a customer that opens connections is within its share until it opens about as many as another writes, which is several times what the gateways can serve.
- **Options, on paper:**
  - Share by requests instead of by cost: it about doubles the rate at which the refusals begin, and gives a flood of SYNs 8 times a writer's CPU time.
  - Refuse no customer below 0.75 of the best-served one: with Zipf customers, a new overload would be admitted for about 6 s.
  - Count an open as 8 operations in the checker: that loosens it, and merged writes still make the two differ.
- **What is needed:** One definition of a share for both. The limiter's is the one that the gateways can keep.
