# Streamed backups

## The problem

A month of keys and jobs makes a backup of 300 MB to 1 GB. It [could not be restored](bugs/0.4-volume-1.md), and [took 5 GiB to write](bugs/0.4-volume-2.md).

## Options

A new format, with one record on each line and a separate file of keys for the gateways, would be the easiest to stream. But the backups and bootstrap files of earlier releases must be read at any size too,
so the reader of the nested JSON is needed anyway. A second format would only add a second path, and break old clients of the endpoint.

## The decision

The format stays. `wire/jsonarray` splits a document into its one large array and the rest. The gateway writes that array as it reads the shards, and the restore copies its text into the bootstrap files.
A restored gateway keeps 24 bytes for each record, and reads 256 at a time as its shards commit them. It still scans the file at each start, until `write-config` replaces it.

On three gateways with a memory limit of 1 GiB, the restore of 200,000 keys (180 MiB) peaked at 657 MiB, and so did that of 400 jobs for 300 spacecraft (198 MiB).
A backup of 400,000 keys (361 MiB) took 24 s, added at most 68 MiB to a gateway, and caused no election.
