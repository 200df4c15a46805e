# upkeep-3: a reinstalled first gateway acknowledged writes alone

**Found by** a model tester of the operator's tools. A gap in the fix of [storage-4](storage-4.md).

**Symptom.** In a cluster that grew from one gateway, gateway-1 was installed again from its directory in the deployment. It started a second cluster, and acknowledged uploads until a peer dialled it. All 20 such streams of three runs were lost.

**Cause.** `add-gateway` left the first bootstrap file in that directory, and a single gateway listened for later ones only if it had a log.

**Fix.** `add-gateway` replaces every gateway's bootstrap file with one that names only its peers, so the gateway joins. A single gateway listens at every start, so with an older copy of the directory it exits before it serves. If no peer can reach it then, storage-4 remains.

**Test.** `TestFirstBootstrapFilesAreReplacedWithThePeers`. The wait was checked with real processes and the first file: the gateway acknowledged nothing, and exited.
A model reviewer reverted each part, and that test missed both the call in `add-gateway` and the wait. `TestReinstalledFirstGatewayJoinsTheGrownCluster` fails without the first, and `TestSingleGatewayOnAnEmptyDiskListensForPeersBeforeItServes` without the second.

**Cost.** A single gateway's first start takes 0.5 s longer.
