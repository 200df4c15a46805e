# A stopped connect discards the rest of a reply

Status: open. Since edge-3, `reply_delivered_bytes` is true and `stream read` exits 1, but the script's remaining 8 MB are unreadable. By the docs, the gateway keeps only 1 MiB of a reply whose reading had begun. Found by a model tester of the clients.
