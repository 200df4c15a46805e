# checks-1: the benchmark reported correct refusals as wrongful

- **Found by:** a model that reviewed the checkers.
- **Symptom:** 43 `wrongful_refusal` violations in a run with a full queue, in which one customer had only `file` rows.
- **Cause:** The checker counted a spacecraft's customers without those rows, and so kept no guaranteed share for that customer.
- **Fix:** It counts them.
- **Test:** `TestAllowedBehaviourIsValid`, case "refusal that keeps the share of a customer with only files".
- **Cost:** None.
