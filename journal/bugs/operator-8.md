# operator-8: a running client never learns new gateways

**Found by** a model tester of the operator's tools. After the last original gateway was replaced, `connect` and `events --follow` hung for ever.

**Cause.** The client used the profile as read at its start.

**Fix.** A client in use lists the registered gateways every 3 s, on its probe connection. Once the membership has changed, or the profile names a removed gateway, it appends those that it lacks. Until then a profile with a subset is respected, since `--gateway` and proxies rely on that. `connect` takes its endpoints from the client.

**Test.** `TestClientLearnsAReplacementGateway`.

**Cost.** One small request every 3 s for each client that runs that long.
