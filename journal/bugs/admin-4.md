# admin-4: remove-gateway rotated the keys for any retired name

**Found by** a model tester of the operator's tools. The name of a removed station disconnected all stock clients.

**Cause.** Any retired name was taken for an interrupted removal.

**Fix.** The deployment directory records each removal, and its completion.

**Test.** `TestKeysOfARemovedGatewayStopWorking`.

**Cost.** A new field in secrets.json. A removal that was interrupted before the upgrade needs the two rotation commands.
