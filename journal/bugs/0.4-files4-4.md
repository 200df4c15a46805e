# files4-4: `receive --remove` during a store's outage left a file unjoined

- **Found by:** a model tester, with MinIO.
- **Symptom:** The store died with two parts of a file. The inbox filled, and `receive --remove` moved six further parts to a laptop. After the store's return, the file stayed on board, and was stored nowhere.
  By the code, only a later part that went to the bucket would have ended that.
- **Cause:** The gateways counted a part that a client had taken as present, although neither the client nor the bucket could get the other's parts.
- **Fix:** If the bucket has a part of the file, those that a client has taken are missing, so the agent sends them again.
- **Test:** `TestPartThatAClientHasTakenIsMissingIfAnotherIsInTheBucket`.
- **Cost:** Their airtime. The client's copies stay in its `.passvpn-parts`.
