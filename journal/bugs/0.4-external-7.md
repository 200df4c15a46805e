# external-7: the manual's way to delete a tag deleted the other tags

- **Found by:** a model tester.
- **Symptom:** `skopeo delete` of one tag also deleted another of the same image.
- **Cause:** skopeo deletes by digest.
- **Fix:** The manual names `crane delete`, and says what skopeo does.
- **Test:** None; the registry is unchanged.
