# A pull has one result

## Problem

A pull was one stream for each source, and its reply one zstd stream of a file or a batch. The batch had one error, at its end. Five bugs followed:

| Bug | Cause |
|---|---|
| sockets-7: an absolute link was omitted, with exit 0 | The reply had no way to name an omitted file |
| sockets-5: a changing file kept the later ones from arriving | A wrong digest made the rest of the batch unreadable |
| tunnels-2: only 64 sources were queued | Each source took one of the agent's 256 slots |
| pulls-1: unfinished pulls blocked pushes | They took the same slots |
| single-1: a complete reply was not stored in a gap | The client asked again before it had stored the first reply, and then had two |

To continue in the middle of that stream, the client also had a copy of the reply, a zstd frame parser and checkpoints.

## Invariant

A pull is one stream. Its reply never changes, and has a status for each file. A byte of it leaves custody only once it is durable on the client.
The payload is asked again only after the previous reply has left custody, so there are never two.

## Options

| Option | Result |
|---|---|
| Answer through the inbox, in parts that are tagged with a job | Rejected from reading. The inbox is the whole customer's: a colleague's `receive --remove` and a bucket would take the parts. It is paused at seven eighths of the limit, where a pull must still work (files-17), and its streams lack the request's priority |
| Download the whole reply to a file, then decode it | Needs twice the file's space. It is used only for the replies of earlier releases |
| Self-contained frames on the request's stream | Built. The state between two calls is an offset, less than one frame, and the list of files |

A frame ends at 128 KiB compressed or 4 MiB of content, so a reset repeats little, and compressible files keep a long window.
A request after a reset names each stored file by 8 bytes, and a partial file by its length and digest. That replaces the cursor, for which one changed file repeated the whole directory.

On a 50 Mbit/s link, three alternating runs on a loaded machine:

| Source | Reply bytes, 0.3 | Now | Seconds, 0.3 | Now |
|---|---|---|---|---|
| 5,000 random files of 4 KiB | 20,979,980 | +0.1 % | 6.0, 8.8, 8.0 | 6.3, 8.0, 8.5 |
| One random file of 30 MiB | 31,458,966 | +0.1 % | 5.5, 5.4, 5.4 | 5.4, 5.4, 5.4 |
| This journal | 482,858 | +2.4 % | 2.1, 0.8, 0.9 | 2.3, 1.0, 1.1 |
| The executable | 21,970,361 | +1.0 % | 4.0, 3.9, 3.9 | 4.1, 3.9, 3.9 |

Two pulls of 402 files and about 400 MiB, above a share of 256 MiB, were each killed or interrupted 24 times, beside kills of gateways and the spacecraft.
Both ended with the right files and no leftover, and took 0.12 % more downlink bytes than their files.

## What it gives up

- A reply that does not fit is no longer replaced by a smaller one. The error names the stream to cancel.
- A repeat no longer gives up after 10 s on a spacecraft that is planned but silent. It has stored the earlier reply by then, says so, and waits like any pull.
- A file that changes is not requested again by itself. The repeat brings only that file.
- An error in an earlier reply is reported in a gap, with the time of its request, instead of waiting for a pass.
- A repeat must name the same sources. Each pause at the downlink limit rewrites the list of files.

tunnels-3 stays open. A new request would change the priority, but cancelling the first reply can discard the only copy, which waits on board.

## Wrong guess

After a full disk, the partial file kept that disk full, so even the record of a new request could not be written. A failed write now truncates the file to what the gateways no longer have.

## Earlier releases

`filetransfer/legacypull.go` reads their records, copies, checkpoints and kept replies, stores what they have, and then always asks again, because such a reply may omit a file silently.
Three pulls of 330 MiB by the executables of 0.3 were killed after 256 MiB had been freed: a file and a directory with only their checkpoint, and a directory with its copy.
After the upgrade, with the payload's files deleted, each stored every byte.

## Tests that changed

| Removed or changed | Replacement |
|---|---|
| Twelve tests of kept and newer replies, in `keptreply_linux_test.go` and `pull_linux_test.go`. They required that no reply is lost or overwrites a newer one | There is no second reply. `TestLinuxReplyThatDoesNotFitIsStoredInAGap` requires the same stream until it is stored; also `TestLinuxCancellationDiscardsAReplyThatDoesNotFit` and `TestLinuxRepeatedPullNeedsNoSpaceForASecondCopy` |
| `TestReplyThatSkipsARemovedFileIsStoredBeforeANewRequest` | `TestRepeatedPullReadsAgainWhatThisMachineHasLost`, `TestRepeatedPullReplacesARemovedDirectoryWhoseReplyIsPartlyFreed` |
| `TestResumedPullReportsAnOmissionOfTheCutReply`, `TestResumedPullReportsAnOmittedFile` | `TestResumedPullOfADirectoryRepeatsNoFile`. Every reply has every file's status |
| The two tests of the limit of 64 sources | `TestInterruptedPullQueuesEverySource`, with 301 |
| Three tests of the revalidation's timeout and interruption | `TestRepeatedPullStoresTheEarlierReplyBeforeItAsksAgain`: no success with old content in a contact, and the earlier reply is stored |
| `TestRepeatedPullIgnoresAnEarlierError` now has a planned contact | The behaviour in a gap has changed, as above. `TestInterruptedPullQueuesEverySource` checks it |
| `TestReplyToATransmittedRequestIsEarlier` | `TestRepeatedPullKeepsATransmittedRequest`. An interrupted call returns no result, so it no longer checks `IsEarlierReply` |
| `TestRepeatedPullRemovesTheTemporaryFilesOfAKilledOne` | `TestRepeatedPullRemovesThePartialFileOfARemovedOne`. A pull has no files with random names |
| The zstd frame parser's test | `TestPullDecoderContinuesFromItsSavedState`, `FuzzPullMessages` |
| Tests that made a file fail by the name `.passvpn/a` | A link that leaves the agent's directory. That name is now valid below a source |
| `TestLinuxPullNeedsOnlyTheSpaceOfItsFile`, `TestLinuxPullCancelsARequestThatItCannotRecord` | The first has 9 MiB for its 8 instead of 12. The second requires that no stream is pending, since a failed call returns no stream |

## Second reading

By a model that wrote none of this code, on a cluster of separate processes. It found no loss and no false exit code.

- A pull of 30,000 files was killed four times, beside a gateway's kill. A pull to a full disk was completed in a gap. Links, a FIFO, a name that is not UTF-8 and a missing source were each stored or named.
- If the user deletes `.passvpn-unfinished-*`, the repeat takes the directory for an existing parent, and says where it writes.
- The removed tests required behaviour of the kept replies, which no longer exist. The changed ones are as strict, except that none checks `IsEarlierReply` for a request that is transmitted but not delivered.
