# external-8: skopeo was refused after a login with a credential store

- **Found by:** a model tester.
- **Symptom:** It got 401 after `registry login`.
- **Cause:** skopeo and podman read `credHelpers`, but not `credsStore`.
- **Fix:** The login names the store's helper for each address.
- **Test:** `TestLoginUsesTheCredentialHelper`.
