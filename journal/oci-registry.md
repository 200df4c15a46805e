# A registry on the gateways

## Problem

`docker push` could not work in a gap. Through a registry on the payload, one changed line of Go cost its whole layer, 2.66 MB.
`passvpn push` sent 65 kB, but only because it stored the layers uncompressed, which changes the digest that pinning and signatures use.

## The server

`go-containerregistry`'s server keeps manifests in its own memory, so the one of `cuelabs.dev/go/oci` was taken, which has a backend for everything.
The conformance suite then failed twice in that library: on a range from the end, and on the status for a malformed digest.
It also reads a manifest without a limit, answers a failed mount with an error instead of an upload, and cannot cancel an upload. Each case is handled before or after its handler.

## What keeps a blob

| Option | Objection |
|---|---|
| A tag lists every blob of its image, and so does each target of a job | The list is in 300 records. Nothing keeps a signature, which has no tag |
| Every manifest stays until it is deleted | A tag that CI moves fills the quota with images that no tool lists |
| **A pin with a parent blob** | Two fields in the table, and a collection must repeat for each level |

Blobs could have belonged to the whole customer, without a pin for each repository. But then a digest would have opened any repository and any pushed file to a restricted account.

## The digest of a compressed layer

The first plan was a list of compressors, of which one must reproduce the layer exactly. It failed for skopeo. Its layer of 44 MB has 43 segments of pgzip, and releases of that library's compressor reproduce:

| `klauspost/compress` | Segments |
|---|---|
| 1.15.12, 1.17.11, 1.18.0 | 43 |
| 1.18.2, 1.19.2 | 5 |
| 1.20.5, which the project needs | 2 |

A module has one version of a dependency, and a copy of each old one would grow with every release. The sources showed that the search for matches was the same, and that the Huffman codes had changed.
So a [recipe](../docs/internals/registry.md#recipes) has the block headers, and the matches that differ from a predictor's. For that layer, whose content takes 16.4 MB in zstd:

| Compressor | Layer, MB | Recipe in zstd | Build; apply, s |
|---|---|---|---|
| crane | 20.0 | 48 B | 4.6; 2.0 |
| skopeo 1.9.3 and 1.22.0, which give equal bytes | 18.6 | 53 kB | 4.5; 2.0 |
| GNU gzip, level 6 | 17.9 | 3.5 MB | 8.5; 4.1 |
| zlib, level 9 | 17.8 | 2.8 MB | 17; 8.2 |
| GNU gzip, level 1 | 19.5 | 10.7 MB, so it is sent as it is | |

Recipes for zlib were not expected. They make the first push 7 % longer than its layers (18.5 against 17.3 MB), but the changed line takes 118 kB instead of 3.4 MB, and Debian's updates 2.9 instead of 13.8 MB. They were kept.
The recipes of crane and skopeo, built on amd64, also restored their layers on arm64 and arm under QEMU.

zstd layers have no recipe. Six releases of the same library gave three different results for one input, and none was skopeo's.

## Layers that are on board

An archive could omit them, but then it would differ for each payload, and could not be the next base. A single base fails when an image takes its system from one image and its program from another.
So a base is a concatenation of up to four archives, and everything after that is the existing delta.

## The payload's platform

Asking first would cost a two-way pass before a push could be admitted, and a setting in the fleet file is one more thing to get wrong.
So every receipt has the platform, and a first push guesses. A wrong guess takes the path of a missing base.

## Not done

- Each version packs all its layers again, so a changed line in an image of 380 MB takes 75 s until it is saved, of which the delta is 10 s. Keeping recipes between versions would save part of that, for a second kind of derived blob.
- Pushes of local files still convert their layers, and now share the archive's writer and reader. They remain the way to get a delta of a zstd layer.
- A backup has no blobs, so it has no tags either.

The current figures are in [Performance](../docs/performance.md#images).
