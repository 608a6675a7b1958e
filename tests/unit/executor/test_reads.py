"""What is observed of an analyst's code, and how a state keeps that."""

import json
import os
import subprocess
import sys

import pytest

from tailrace import preload
from tailrace.executor.reads import fingerprints
from tailrace.executor.reads.fingerprints import Fingerprints
from tailrace.protocol.restarts import reads
from tailrace.protocol.restarts.reads import DATA, Subject

PROGRAM = """import contextlib, glob, json, multiprocessing, os, pkgutil, sys, tempfile, threading
import ctypes, filecmp, fsspec, pickle, shutil, linecache, subprocess, traceback
from importlib import metadata
from pathlib import Path
import numpy as np
from tailrace.executor.reads.watcher import Watcher
from tailrace.protocol.restarts import reads

sys.path.append(os.getcwd())
compiled, files, found = ctypes.CDLL("./compiled.so"), fsspec.filesystem("file"), {}
for line in json.load(sys.stdin):
    watcher = Watcher()
    with watcher, contextlib.suppress(OSError):
        exec(line)
    seen = reads.unpack(watcher.packed(watcher.take()))
    found[line] = [" ".join(x).replace(os.getcwd(), "START") for x in seen if reads.is_compared(seen[x])]
print(json.dumps(found))
"""
COMPILED = """#include <dirent.h>
#include <fcntl.h>
#include <ftw.h>
#include <glob.h>
#include <sys/stat.h>
static int visit(const char *path, const struct stat *status, int kind) { return 0; }
int matched(void) { glob_t found; return glob("tables/*.txt", 0, 0, &found) ? 0 : found.gl_pathc; }
int scanned(void) { struct dirent **found; return scandir("tables", &found, 0, 0); }
int walked(void) { return ftw("tables", visit, 4); }
int iterated(void) { return closedir(fdopendir(open("tables", O_DIRECTORY))); }
int size(const char *path) { struct stat status; return stat(path, &status) ? -1 : status.st_size; }
"""
COMPARED = {
    "np.loadtxt('gain')": ["file gain"],
    "open(os.path.abspath('gain'))": ["file START/./gain", "variable PWD"],
    "np.memmap('gain', mode='r+')": ["file gain"],
    "open('missing')": ["file missing"],
    "open(b'\\xb5')": ["file \udcb5"],
    "os.path.exists('missing')": ["presence missing"],
    "os.path.islink('missing')": ["presence missing"],
    "os.path.exists('local.py')": ["presence local.py"],
    "Path('beside.py').is_file()": ["presence beside.py"],
    "os.access('local.py', os.R_OK)": ["presence local.py"],
    "traceback.FrameSummary('beside.py', 1, '').line": [],
    "linecache.clearcache(); linecache.getlines('beside.py')": ["file beside.py"],
    "os.path.isdir('tables')": ["presence tables"],
    "Path('tables').exists()": ["presence tables"],
    "Path('tables').mkdir(exist_ok=True)": [],
    "if not os.path.exists('tables'): os.makedirs('tables')": [],
    "if not Path('tables').is_dir(): print('new'); Path('tables').mkdir(parents=True)\nx = 1": [],
    "for x in ['tables']:\n if not os.path.isdir(x): os.mkdir(f'./{x}')": [],
    "def f():\n if not os.path.isdir('tables'): os.mkdir('tables')\n return 1\nf()": [],
    "def f():\n if not os.path.isdir('tables'): os.mkdir('tables'); return 2\n return 1\nf()": [
        "presence tables"
    ],
    "if not os.path.exists('tables'): os.makedirs('tables'); x = 2": ["presence tables"],
    "if not os.path.exists('tables'): os.makedirs('tables')\nelse: x = 2": ["presence tables"],
    "if os.path.exists('tables'): [].append(2)": ["presence tables"],
    "os.path.isdir('pictures') or os.mkdir('pictures')": [],
    "os.path.isdir('pictures') and open('pictures/1', 'w')": [],
    "[*os.fwalk('pictures')]": ["entries START/./pictures/*", "file pictures"],
    "[name for name in os.environ if name.startswith('EDGE_')]": ["variable ="],
    "os.utime('tables/a.txt'); open('tables/a.txt')": ["file tables/a.txt"],
    "open('gain'); watcher.packed(watcher.take()); os.utime('gain'); os.utime('.'); open('gain')": [
        "file gain"
    ],
    "os.utime('ahead', (2**32,) * 2); os.utime('.'); open('ahead')": ["file ahead"],
    "[open(x) for x in Path('tables').iterdir() if x.suffix != '.swp']": [
        *("entries tables/*.log", "entries tables/*.txt", "file tables/a.txt", "file tables/job.log"),
        "listing tables/*",
    ],
    "watcher.__exit__(); threading.Event().wait(0.02); os.mkdir('7'); watcher.__enter__(); os.stat('7')": [],
    "os.utime('tables'); os.utime('.'); os.path.isdir('tables')": ["presence tables"],
    "os.getenvb(b'GAIN')": ["variable GAIN"],
    "open('home/.cache/rates/carbon')": ["file home/.cache/rates/carbon"],
    "open('home/.cache/numpy/index')": [],
    "assert os.stat in os.supports_fd": [],
    "assert subprocess.check_output(['cat', 'gain']) == b'1'": ["file gain"],
    "subprocess.check_output(['/bin/cat', 'gain'], env={}, close_fds=False)": ["file gain"],
    "subprocess.check_output('/bin/cat gain | /bin/cat', shell=True)": ["file gain"],
    "assert os.system(\"read x < 'gain'; exit $x\") == 256": ["file gain"],
    "subprocess.check_call([sys.executable, '-Sc', 'import json; open(\"gain\")'], env={})": ["file gain"],
    "subprocess.run(['./gain'])": ["file gain"],
    "os.path.getsize('gain')": ["presence gain", "size gain"],
    "os.path.getsize('missing')": ["presence missing"],
    "os.path.getmtime('tables')": ["mtime tables"],
    "os.path.getctime('link')": ["ctime link", "presence link"],
    "Path('gain').stat().st_mtime_ns": ["mtime gain", "presence gain"],
    "assert os.stat('gain')[6] == 1": ["presence gain", "size gain"],
    "with open('gain') as x: os.fstat(x.fileno()).st_size": ["file gain", "size gain"],
    "[x.stat().st_mtime for x in os.scandir('tables') if x.name == 'a.txt']": [
        "entries tables/*",
        "mtime tables/a.txt",
        "presence tables/a.txt",
    ],
    "os.stat('gain').st_mode": ["presence gain"],
    "os.stat('gain', dir_fd=os.open('.', os.O_DIRECTORY)).st_size": ["presence gain", "size gain"],
    "with tempfile.TemporaryDirectory() as x: os.mkdir(x + '/a'); open(x + '/a/b', 'w')": [],
    "x = os.stat('gain'); assert pickle.loads(pickle.dumps(x)) == x": ["presence gain"],
    "assert os.stat('gain')[5:7][1] == 1": ["presence gain", "size gain"],
    "*_, date = os.stat('gain')": ["ctime gain", "mtime gain", "presence gain", "size gain"],
    "filecmp.cmp('gain', 'gain')": ["mtime gain", "presence gain", "size gain"],
    "filecmp.cmp('gain', 'gain', shallow=False)": ["file gain"],
    "assert compiled.size(b'gain') == 1": ["mtime gain", "presence gain", "size gain"],
    "compiled.size(b'gain'); open('gain')": ["file gain"],
    "assert compiled.matched() == 1": ["listing tables/*.txt"],
    "assert compiled.scanned() == 4": ["entries tables/*"],
    "assert compiled.walked() == 0": ["listing tables/**"],
    "assert compiled.iterated() == 0": ["entries START/./tables/*"],
    "compiled.size(b'missing')": ["presence missing"],
    "files.size(os.path.abspath('gain'))": [
        *("ctime START/./gain", "mtime START/./gain", "presence START/./gain", "size START/./gain"),
        "variable PWD",
    ],
    "shutil.copy2('gain', 'copy')": ["file gain"],
    "Path('output').write_text('1'); os.path.getsize('output')": [],
    "os.getcwdb()": ["variable PWD"],
    "[*pkgutil.iter_modules(['tables'])]": [
        "listing START/./tables/*.py",
        "listing START/./tables/*.so",
        "listing START/./tables/*/__init__.py",
        # It asks of every other entry whether that is a folder.
        "presence START/./tables/a.txt",
        "presence START/./tables/job.log",
    ],
    "with contextlib.chdir('tables'): open('a.txt')": ["file START/./tables/a.txt"],
    "os.open('a.txt', os.O_RDONLY, dir_fd=os.open('tables', os.O_DIRECTORY))": ["file START/./tables/a.txt"],
    "x = threading.Thread(target=open, args=['gain']); x.start(); x.join()": ["file gain"],
    "x = multiprocessing.get_context('fork').Process(target=open, args=['gain']); x.start(); x.join()": [
        "file gain"
    ],
    "os.listdir('tables')": ["entries tables/*"],
    "os.listdir()": ["entries *"],
    "[*Path('tables').iterdir()]": ["entries tables/*"],
    "glob.glob('*.txt', root_dir='tables')": ["listing tables/*.txt"],
    "[*Path('tables').glob('a.*')]": ["entries tables/a.*"],
    "[open(x) for x in Path('tables').glob('*') if x.suffix != '.log']": [
        "entries tables/*.txt",
        "file tables/a.txt",
    ],
    "'GAIN' in os.environ": ["variable GAIN"],
    "os.path.expandvars('$GAIN')": ["variable GAIN"],
    "print('gain', file=open('log', 'a'))": [],
    "np.save('cache', 1); np.load('cache.npy')": [],
    "os.makedirs('plots/today', exist_ok=True)": [],
    "tempfile.TemporaryFile()": [],
    "import h5py, pandas": [],
    "import beside": ["module START/./beside.py"],
    "Path('link').absolute().resolve()": [
        "link START/./link",
        "presence START/./gain",
        "presence START/./link",
        "variable PWD",
    ],
    "open(os.environ['TMPDIR'] + '/gain')": ["file $TMPDIR/gain"],
    "metadata.entry_points()": [],
    "open('/proc/meminfo')": [],
}


def test_the_analysts_reads_are_observed_and_those_of_libraries_are_not(tmp_path, tmp_path_factory):
    (tmp_path / "link").symlink_to("gain")
    (tmp_path / "tables").mkdir()
    for name in "gain", "ahead", "tables/a.txt", "tables/job.log", "beside.py":
        (tmp_path / name).write_text("1")
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", "compiled.so", "-x", "c", "-"],
        input=COMPILED.encode(),
        cwd=tmp_path,
        check=True,
    )
    # A file's date may lag the clock by a tick of the kernel, so each line begins on a new one.
    program = PROGRAM.replace("    with watcher,", "    threading.Event().wait(0.02)\n    with watcher,")
    command, environment = [sys.executable, "-c", program], os.environ | preload.environment()
    environment["HOME"] = str(tmp_path / "home")
    environment["TMPDIR"] = str(tmp_path_factory.mktemp("temporary"))
    said = subprocess.check_output(
        command, input=json.dumps([*COMPARED]).encode(), cwd=tmp_path, env=environment
    )
    assert json.loads(said) == COMPARED


def test_a_program_that_an_analysis_starts_gets_the_users_own_preloads(monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", "libm.so.6")
    program = "import os, tailrace.preload as p; p.clean_environment(); os.system('echo $LD_PRELOAD')"
    said = subprocess.check_output([sys.executable, "-c", program], env=os.environ | preload.environment())
    assert said == b"libm.so.6\n"


def test_a_large_file_counts_by_its_contents_and_not_by_its_date(tmp_path, monkeypatch):
    monkeypatch.setattr(fingerprints, "HASHED_BYTES", 2)

    def fingerprint(text, date):
        (path := tmp_path / "gains").write_text(text)
        os.utime(path, (date, date))
        return Fingerprints().of(Subject("file", str(path)))

    assert fingerprint("12345", 1) == fingerprint("12345", 2) != fingerprint("54321", 3)


def test_each_byte_of_a_large_file_counts_and_the_sample_of_format_4_still_agrees(tmp_path, monkeypatch):
    monkeypatch.setattr(fingerprints, "HASHED_BYTES", 2)
    subject = Subject("file", str(path := tmp_path / "table"))

    def read(last, **options):
        path.write_bytes(bytes(fingerprints.BLOCK_BYTES) + bytes([last]))
        os.utime(path, (last, last))
        return reads.pack({subject: Fingerprints().of(subject, **options)})

    assert reads.first_changed(read(1), read(2)) == subject
    sample = read(1, is_sampled=True)
    assert reads.first_changed(sample, read(1)) is None
    assert reads.merged(sample, read(1)) == reads.merged(read(1), sample) == read(1)


def test_a_link_that_leads_nowhere_is_not_the_same_as_none(tmp_path):
    before = Fingerprints().of(subject := Subject("presence", str(tmp_path / "flag")))
    (tmp_path / "flag").symlink_to("nowhere")
    assert Fingerprints().of(subject) != before


def test_a_file_under_the_old_starting_folder_is_looked_for_under_the_new_one_first(tmp_path, monkeypatch):
    (tmp_path / "new").mkdir()
    (tmp_path / "gain").write_text("1")
    monkeypatch.chdir(tmp_path)
    before = Fingerprints().of(subject := Subject("file", f"{tmp_path}/./gain"))
    monkeypatch.chdir("new")
    assert Fingerprints().of(subject) == before
    (tmp_path / "new/gain").write_text("2")
    assert Fingerprints().of(subject) != before


def test_a_state_keeps_only_so_many_reads_and_says_so_once():
    known, remarks = b"", []
    for start in range(0, 2000, 100):
        step = {Subject("file", f"table {n}"): "1" for n in range(start, start + 100)}
        known, before = reads.merged(known, reads.pack(step)), known
        remarks.append(reads.remark(before, known))
    known = reads.merged(known, reads.pack({Subject("file", f"step {n}"): DATA for n in range(100)}))
    assert len(reads.unpack(known)) == reads.MOST_COMPARED + reads.MOST_UNCOMPARED
    assert reads.has_overflowed(reads.merged(b"", known))
    assert ["more files than can be compared" in remark for remark in remarks if remark] == [True]


def test_a_hidden_file_changes_a_folders_entries_and_a_new_variable_the_list_of_them(tmp_path, monkeypatch):
    subjects = Subject("entries", f"{tmp_path}/*"), Subject("listing", f"{tmp_path}/*"), reads.VARIABLE_NAMES
    before = {subject: Fingerprints().of(subject) for subject in subjects}
    (tmp_path / ".b").touch()
    monkeypatch.setenv("EDGE_GAIN", "100")
    assert [Fingerprints().of(subject) != before[subject] for subject in subjects] == [True, False, True]


def reads_of(line, folder, call="0"):
    """The line may use a file `gain`, and `compiled.ask`, which makes that call."""
    (folder / "gain").write_text("1")
    source = f"{COMPILED}int ask(const char *path) {{ struct stat old; struct statx new; return {call}; }}"
    compiler = ["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-o", "compiled.so", "-x", "c", "-"]
    subprocess.run(compiler, input=source.encode(), cwd=folder, check=True)
    line = f"threading.Event().wait(0.02); {line}"  # A file's date may lag the clock by a tick.
    said = subprocess.check_output(
        [sys.executable, "-c", PROGRAM],
        input=json.dumps([line]).encode(),
        cwd=folder,
        env=os.environ | preload.environment(),
    )
    return json.loads(said)[line]


@pytest.mark.parametrize(
    "call",
    [
        "stat(path, &old)",
        "fstatat(AT_FDCWD, path, &old, 0)",
        'fstatat64(open(".", O_DIRECTORY), path, (struct stat64 *)&old, 0)',
        "statx(AT_FDCWD, path, 0, STATX_SIZE, &new)",
        # This is what `fstatat` becomes in code that was built for a C library before 2.33.
        "({ int __fxstatat(int, int, const char *, void *, int); __fxstatat(1, AT_FDCWD, path, &old, 0); })",
    ],
)
def test_a_size_that_compiled_code_asks_for_is_observed(tmp_path, call):
    assert "size gain" in reads_of("assert compiled.ask(b'gain') == 0", tmp_path, call)


def test_a_started_tool_that_tidies_its_outputs_reads_none_of_them(tmp_path):
    line = "subprocess.check_call('echo 1 > draft; mv draft plot; ln -sf plot link; rm -f old', shell=True)"
    assert not {"plot", "link", "old"} & {read.split()[-1] for read in reads_of(line, tmp_path)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 11402")
def test_a_size_that_a_started_program_asks_for_is_observed(tmp_path):
    assert "size gain" in reads_of("subprocess.check_output(['stat', '-c%s', 'gain'])", tmp_path)
