# A repeated command emptied its output file

A model tester of the clients repeated `stream read --release -o FILE`, and a keyed `send -o FILE` after its reply had expired. Both emptied the only copy of the reply, because FILE was truncated before the read. It is now truncated at the first byte, or after a successful empty read. A `stream read` that finds all bytes already delivered leaves a non-empty FILE unchanged. `send` opens FILE before it sends, so a path that cannot be created no longer runs the command. Tests: TestSendOpensOutputFileFirst, TestRepeatedCommandKeepsOutputFile, TestEmptyOutputTruncatesFileOnlyOnSuccess. Cost: that `stream read` exits 1, since FILE may hold something else. A read that does get bytes still replaces FILE, even if they are only the rest of a reply.
