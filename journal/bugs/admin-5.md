# admin-5: a second node of one role replaced the first one's unit

**Found by** a model tester of the operator's tools. Of two stations on a machine, only one ran.

**Cause.** Step 4 installed the unit under the name of its role.

**Fix.** Step 4 adds the node's name if another node has that unit. Renaming the generated file was tried and undone: it broke scripts that use the documented names.

**Test.** No Go test, since the fix is in the installation commands. Those were run from the manual for two stations under one systemd, and both stations ran, also after a restart.

**Cost.** A script that copied the earlier commands keeps the fault.
