# redial-3: an installed delta ended `interrupted`

- **Found by:** a model tester of the fixes to the agent and `pull`.
- **Symptom:** After SIGTERM in a redial, the repeat of a delta against its destination failed.
- **Cause:** The agent withdrew the receipt although the installation had replaced the base.
- **Fix:** A stopping agent withdraws the receipt only if the repeat needs no base, or still has it.
- **Test:** `TestShutdownKeepsTheReceiptOfADeltaThatReplacedItsBase` fails without the fix.
- **Cost:** A shutdown between that installation and its dial gives `command_failed`, with a message that the command was not sent.
