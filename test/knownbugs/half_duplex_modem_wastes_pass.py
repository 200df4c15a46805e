"""A `pull` can miss its pass on a half-duplex modem at 1,200 baud. Needs Dire Wolf.

Two Dire Wolf processes exchange noiseless audio, with 550 bit/s configured in each direction. A file of 2 KiB, which those rates carry in 60 s, is pulled.
Expected: it arrives in a pass of 90 s. Collisions are random, so it tries up to 10 times. --control is full duplex at the same rates.
"""
import contextlib
import json
import os
import signal
import subprocess
import time

from harness.cluster import PASSVPN, Cluster, start_adapter
from harness.passes import plan_contacts
from harness.script import repeat_until_broken, require_result, run_reproduction, sleep_until, start_thread

AUDIO_BLOCK_BYTES, AUDIO_BLOCK_S = 960, 0.01  # 16-bit samples at 48 kHz.
RATE_BPS, PASS_S = 550, 90


def start_modem(cluster, client, port, channel_access, call_signs):
    """Returns the descriptors of Dire Wolf's audio input and output."""
    path = f"{cluster.directory}/{client}-direwolf"
    os.mkfifo(path + ".audio")
    output = os.open(path + ".audio", os.O_RDWR | os.O_NONBLOCK)
    with open(path + ".alsa", "w") as file:
        file.write('pcm.transmitter { type file; slave.pcm { type null }; file "%s.audio"; format raw }' % path)
    with open(path + ".conf", "w") as file:
        file.write(f"ADEVICE stdin transmitter\nARATE 48000\nMYCALL N0CALL\nMODEM 1200\nTXDELAY 3\nTXTAIL 1\nAGWPORT 0\nKISSPORT {port + 1}\n{channel_access}\n")
    process = cluster.namespaces["radio-1"].start_process(["direwolf", "-t", "0", "-q", "hd", "-c", path + ".conf"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL,
                                                          env=os.environ | {"ALSA_CONFIG_PATH": path + ".alsa"})
    cluster.clients.append(process)
    start_adapter(cluster, client, port, protocol="kiss", modem_address=f"127.0.0.1:{port + 1}", frame_bytes=272, frame_overhead_bytes=52,
                  uplink_bps=RATE_BPS, downlink_bps=RATE_BPS, ax25_source=call_signs[0], ax25_destination=call_signs[1])
    return process.stdin.fileno(), output


def read_audio(descriptor):
    try:
        return os.read(descriptor, AUDIO_BLOCK_BYTES)
    except BlockingIOError:
        return b""


def relay_audio(modems, is_half_duplex):
    """In half duplex, a modem that transmits hears silence."""
    due_at = time.time()
    with contextlib.suppress(BrokenPipeError):
        while True:
            sleep_until(due_at := due_at + AUDIO_BLOCK_S)
            blocks = [read_audio(output) for _, output in modems]
            for index, (audio_input, _) in enumerate(modems):
                os.write(audio_input, (b"" if is_half_duplex and blocks[index] else blocks[1 - index]).ljust(AUDIO_BLOCK_BYTES, b"\0"))


def reproduce_bug(is_control):
    os.environ["PASSVPN_STATE_DIR"] = "state"
    with Cluster(station_count=1) as cluster:
        channel_access, directory = "FULLDUP ON" if is_control else "SLOTTIME 5\nPERSIST 127", cluster.directory + "/payload"
        modems = [start_modem(cluster, "gs-01", 7500, channel_access, ("N0CALL-1", "N0CALL-2")), start_modem(cluster, "sat-001", 7600, channel_access, ("N0CALL-2", "N0CALL-1"))]
        start_thread(relay_audio, modems, not is_control)
        os.mkdir(directory)
        with open(directory + "/file", "wb") as file:
            file.write(os.urandom(2 << 10))
        with open(directory + ".json", "w") as file:
            json.dump({"address": cluster.payload_addresses["sat-001", "alpha"], "directory": directory}, file)
        cluster.namespaces["agent"], cluster.commands["agent"] = cluster.namespaces["sat-001"], [PASSVPN, "agent", "--config", directory + ".json"]
        cluster.start_node("agent")
        origin = plan_contacts(cluster, [("gs-01", 3, 3 + PASS_S, RATE_BPS, RATE_BPS), ("gs-01", 3000, 3600, RATE_BPS, RATE_BPS)])
        code, _, errors = cluster.run_command("a1", "pull", "sat-001:file", "pulled", timeout_s=PASS_S + 5)
        require_result(code in (0, -signal.SIGKILL), f"pull exited with {code}: {errors}")
        has_arrived = os.path.exists(cluster.directory + "/pulled")
        return not has_arrived, f"the file has arrived after {time.time() - origin - 3:.0f} s: {has_arrived}"


run_reproduction(repeat_until_broken(reproduce_bug, 10))
