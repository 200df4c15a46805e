# external-5: an installed image could not be pulled on the payload

- **Found by:** a model tester.
- **Symptom:** The agent answered 404 for an attestation, a zstd instance, or a layer with `urls`.
- **Cause:** The selection omitted content of the payload's own platform.
- **Fix:** It has every image of the best platform, their attestations, and the foreign layers that the manifest pins in its repository.
- **Test:** `TestSelectionHasAllThatAClientOfItsPlatformPulls`, `TestImageHasOnlyTheForeignLayersOfItsRepository`.
- **Cost:** An index with two compressions sends both.
