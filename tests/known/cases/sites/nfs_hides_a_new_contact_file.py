"""A client that looks for the contact file before it exists does not find it while NFS caches that miss.

NFS is imitated after nfs(5): a failed lookup holds until the folder's attributes are fetched again, which is
after 30 to 60 s, or when the folder is opened or listed. Exits 1 if the fault shows.
"""

import errno
import io
import os
import subprocess
import sys
import tempfile
import threading
import time

import tailrace

ACDIRMIN_S = 30
with tempfile.TemporaryDirectory() as folder:
    contact, missing_until = f"{folder}/run.json", 0.0

    def cached_open(path, *arguments, real=io.open, **options):
        global missing_until
        if str(path) == contact:
            if time.monotonic() >= missing_until and not os.path.exists(contact):
                missing_until = time.monotonic() + ACDIRMIN_S
            if time.monotonic() < missing_until:
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT))
        return real(path, *arguments, **options)

    def revalidate(event, arguments):
        global missing_until
        if event in ("open", "os.listdir", "os.scandir") and str(arguments[0]) == folder:
            missing_until = 0.0

    io.open = cached_open
    sys.addaudithook(revalidate)
    started = []
    command = [sys.executable, "-m", "tailrace", "scheduler", "--contact-file", contact]
    Client = tailrace.Client
    threading.Timer(1, lambda: started.append(subprocess.Popen(command))).start()
    try:
        with Client(contact, timeout=25) as client:
            client.status()
        failure = None
    except tailrace.ClusterError as error:
        failure = f"{error}; the file exists: {os.path.exists(contact)}"
    started[0].terminate()
    started[0].wait()
sys.exit(failure)
