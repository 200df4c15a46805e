# third-2: an idle connection made a stopped connect exit 1

This page describes release 0.3. [A later decision](../local-tool-ends.md) closes what it leaves open.

Status: open for an idle connection (`stopped_connect.py`). The SOCKS greeting is fixed.

Found by a model tester of the clients' fixes. It was a regression from agents-1 and agents-4.

**Symptom.** With an idle keep-alive or SSH connection, the stop took 4.2 s and exited 1. After a bare SOCKS greeting it took 30 s.

**Cause.** Each reply without a FIN counted as a cut download. The greeting had the cause of third-4.

**Failed attempt.** A reply counted as idle if its spacecraft had a working downlink at least 4 s after its last byte, the gateways had no more of it, and it was not paused at the downlink limit.
`connect` looked for that evidence every 10 s and at the stop. An idle connection then gave exit 0 after 0.6 s, but so did a server that paused ([agents-1](agents-1.md)) and a download behind a backlog ([sixth-6](sixth-6.md)).
It still gave exit 1 if the pass ended within 14 s of the last byte, and in [sixth-5](sixth-5.md). It is removed, because a false success is worse.

**Why it stays open.** A whole response on an open connection and the first part of a longer one differ only in their content, which SSH and TLS encrypt. No rule on timing or link state gives 0 for the first and 1 for the second.
Release 73b1aa6 promised an error only for unsaved bytes, and ignored replies. The error now says only that the connections were open and that their replies may be incomplete.
