# external-12: A token without `email_verified` was refused for a false reason

Found by a model tester.

**How it showed.** The error said that the claim `email` was empty.

**Cause.** The function that hides an unverified address also built the message.

**Fix.** The message names `email_verified`, and the manual gives `tid` for Microsoft Entra ID.

**Test.** `TestEmailNeedsVerificationAndItsDomainHasNoCase`.
