"""Outside Linux, connect acknowledges a reply that a closed tool never got.

It builds package connect with the socket code of macOS and Windows, and runs it on this kernel. --control keeps the code of Linux.
"""
import json
import pathlib
import sys
import tempfile

from gotest import REPOSITORY, run_go_test

PACKAGE_DIRECTORY = "internal/connect"

with tempfile.TemporaryDirectory() as directory:
    source_path, overlay_path = pathlib.Path(directory, "socket.go"), pathlib.Path(directory, "overlay.json")
    source_path.write_text((REPOSITORY / PACKAGE_DIRECTORY / "socket_other.go").read_text().replace("//go:build !linux", ""))
    replacements = {} if "--control" in sys.argv else {str(REPOSITORY / PACKAGE_DIRECTORY / "socket_linux.go"): str(source_path)}
    overlay_path.write_text(json.dumps({"Replace": replacements}))
    sys.exit(run_go_test(PACKAGE_DIRECTORY, "TestLinuxReplyToClosedSocketIsNotAcknowledged", r"(ackedBytes = [1-9].*)", f"-overlay={overlay_path}"))
