# lost-watch-credit: a queue exceeded its limit without a change of leader

**Found by** the deterministic simulator (seeds 1000007310076 and 920009). A queue with a limit of 262,144 bytes held 311,648.

**Cause.** On a slow path, the leader cancels a gateway's calls, or gets no new watch for 3 s. It then freed the stream's credit and granted the space again, although the client still had that window. The gateway's next call restored the credit unchecked.

**Fix.** The credit of a removed writer stays charged, and the stream's next writer takes it over. It is freed when the direction ends, or after 2 minutes if the stream has no TCP connection.
With only this change, both seeds pass at the commits where they failed.

**Test.** `TestCreditOfALostAttachmentIsNotGrantedAgain` (shard).

**Cost.** An interrupted API upload holds its window for 2 minutes, and a connection without a gateway holds it as an idle one does. An API upload whose gateway stays cut off from the same leader for longer, with its client waiting, can still save one window that is no longer charged.

**The model edge.** Seeds 920112 and 910902 reported a refused connection that reached its receiver. The model reset its client for `ErrOutcomeUnknown` of a confirmation, and for `ErrForbidden` on a gateway without a registry.
The real edge confirms after the handshake, and serves only with a current registry. The model now does both, and the check is unchanged.
