# console-8: only the shard leader's `status` showed link problems

- **Found by:** a model tester of the operator's tools, from the code.
- **Symptom:** With EIO on the reads of a payload, 1 of 3 gateways showed `stream_unreadable`. `fence_refused` and `link_version_refused` take the same path.
- **Cause:** `GetStatus` described only its own gateway's links.
- **Fix:** Each gateway adds its link problems to the report that `status` already collects. `spacecraft_disk_full`, which was also suspected, was in that report before.
- **Test:** `TestStatusHasTheLinkProblemsOfEveryGateway` covers only the merge, and passes if `GetStatus` describes its own links again. `TestEveryGatewayShowsARefusedFence` then fails. With separate processes, 3 of 3 gateways show `stream_unreadable`.
- **Cost:** Every gateway's `problems` gauge counts these problems.
