# user-17: An address's domain was compared with its letter case

Found by a model tester.

**How it showed.** `email=*@acme.example` refused `engineer@Acme.example`.

**Cause.** Patterns were compared as bytes.

**Fix.** For `email`, ASCII letters of the domain match in either case.

**Test.** `TestEmailNeedsVerificationAndItsDomainHasNoCase`.
