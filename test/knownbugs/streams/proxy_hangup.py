"""Usage: PASSVPN=... proxy_hangup.py cut|cut-outage|ssh-outage|echo-large [--control]
Exits 1 if the bug shows, 0 if the promise holds, and 2 if set-up failed. All traffic is on loopback."""

import json
import os
import shutil
import signal
import socket
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback

PASSVPN, case, is_control = os.environ["PASSVPN"], sys.argv[1], "--control" in sys.argv
directory, processes = tempfile.mkdtemp(), []


def start_process(command, **options):
    processes.append(sp.Popen(command, **{"stdout": sp.DEVNULL, "stderr": sp.DEVNULL} | options))
    return processes[-1]


def serve_ssh(listener):
    while True:
        with listener.accept()[0] as connection:
            start_process([shutil.which("sshd"), "-i", "-f", f"{directory}/sshd_config"], stdin=connection, stdout=connection)


def list_streams():
    for _ in range(10):
        result = sp.run([PASSVPN, "stream", "list", "--json"], capture_output=True, text=True, check=False)
        if result.returncode == 0:
            streams = json.loads(result.stdout)
            return streams["streams"] if isinstance(streams, dict) else streams
        time.sleep(1)
    raise RuntimeError(result.stderr)


def run_case():
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    key = f"{directory}/key"
    sp.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key], check=True)
    with open(f"{directory}/sshd_config", "w") as file:
        file.write(f"HostKey {key}\nAuthorizedKeysFile {key}.pub\nAuthenticationMethods publickey\nStrictModes no\nSubsystem sftp internal-sftp\n")
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve_ssh, args=(listener,), daemon=True).start()
    start_process([PASSVPN, "up", "--json", "--data-dir", f"{directory}/c", "--forward", f"sat-001:22=127.0.0.1:{listener.getsockname()[1]}"], stdout=sp.PIPE).stdout.readline()
    gateways = [node for node in json.load(open(f"{directory}/c/cluster.json"))["nodes"] if node["role"] == "gateway"]
    os.environ["PASSVPN_PROFILE"] = f"{directory}/c/engineer.json"
    sp.run([PASSVPN, "send", "sat-001:80", "--wait"], input=b"GET / HTTP/1.0\r\n\r\n", capture_output=True, check=True)
    options = [
        "-F",
        "/dev/null",
        "-i",
        key,
        "-o",
        f"ProxyCommand={PASSVPN} proxy %h %p",
        "-o",
        "StrictHostKeyChecking=no",
        "-o",
        "UserKnownHostsFile=/dev/null",
        "-o",
        "BatchMode=yes",
    ]

    def kill_gateways():
        for node in gateways:
            os.kill(node["pid"], signal.SIGKILL)

    def restart_gateways():
        for node in gateways:
            start_process(node["command"])

    if case.startswith("cut"):  # --control sends SIGINT instead of SIGHUP.
        producer = start_process(
            [sys.executable, "-uc", "import time; print('first half'); time.sleep(99); print('second half')"],
            stdout=sp.PIPE,
            process_group=0,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        proxy = start_process(
            [PASSVPN, "proxy", "sat-001", "7"], stdin=producer.stdout, stdout=sp.PIPE, process_group=producer.pid, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
        )
        assert proxy.stdout.readline()
        if case == "cut-outage":
            kill_gateways()
        os.killpg(producer.pid, signal.SIGINT if is_control else signal.SIGHUP)
        if case == "cut-outage":
            time.sleep(3)
            restart_gateways()
        print("proxy exit code", proxy.wait())
    elif case.startswith("echo"):  # The session of TestProxySessionThatEndsLikeSSHIsDelivered. --control echoes 10 bytes.
        size = 20000 if case == "echo-large" and not is_control else 10
        for _ in range(45):
            proxy = start_process([PASSVPN, "proxy", "sat-001", "7"], stdin=sp.PIPE, stdout=sp.PIPE)
            proxy.stdin.write(b"x" * size)
            proxy.stdin.flush()
            assert len(proxy.stdout.read(size)) == size
            proxy.stdin.write(b"disconnect")
            proxy.stdin.close()
            proxy.stdout.close()
            proxy.send_signal(signal.SIGHUP)
            proxy.wait()
    else:
        ssh = start_process(["ssh", *options, "-tt", "-e", "~", "sat-001", "echo ready; cat"], stdin=sp.PIPE, stdout=sp.PIPE)
        assert ssh.stdout.readline()
        time.sleep(1)
        if not is_control:
            kill_gateways()
        ssh.stdin.write(b"\r~.")
        ssh.stdin.flush()
        ssh.wait()
        if not is_control:
            time.sleep(3)
            restart_gateways()
        time.sleep(4)
    time.sleep(3)
    streams = [stream for stream in list_streams() if stream["port"] != 80]
    assert streams
    for stream in streams:
        print({name: stream.get(name) for name in ("state", "saved_bytes", "delivered_bytes", "is_complete", "is_abandoned")})
    if case.startswith("cut"):
        return int(bool(streams[0].get("is_complete")))
    return int(any(stream.get("is_abandoned") or not stream.get("is_complete") for stream in streams))


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try:
    exit_code = run_case()
except Exception:
    traceback.print_exc()
    exit_code = 2
finally:
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()
    shutil.rmtree(directory)
sys.exit(exit_code)
