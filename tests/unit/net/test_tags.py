import ctypes
import platform
import random
import subprocess
from pathlib import Path

import pytest

import tailrace.net
from tailrace.net.stream.tags import Tagger
from tests.unit.net import plain_tags

KEY, NONCE = bytes(range(32)), b"\7" * 8 + b"body"


@pytest.mark.parametrize("size_bytes", [0, 1, 1023, 1024, 1025, 128 << 10, (129 << 10) + 5, 1_000_003])
def test_a_tag_is_as_defined_wherever_its_bytes_lie(size_bytes):
    for contents in (random.Random(0).randbytes(size_bytes), b"\xff" * size_bytes):
        expected = plain_tags.PlainTagger(KEY).tag(NONCE, contents)
        assert Tagger(KEY).tag(NONCE, contents) == expected
        assert Tagger(KEY).tag(NONCE, memoryview(b"..." + contents)[3:]) == expected


def test_every_bit_and_the_order_of_the_blocks_count():
    tagger, contents = Tagger(KEY), bytearray(2100)
    tags = {tagger.tag(NONCE, contents)}
    for bit in range(8 * len(contents)):
        contents[bit // 8] = 1 << bit % 8
        tags.add(tagger.tag(NONCE, contents))
        contents[bit // 8] = 0
    assert len(tags) == 1 + 8 * len(contents)


def test_vectors_of_every_width_give_the_same_digests(tmp_path):
    flags = Path("/proc/cpuinfo").read_text().split() if platform.machine() == "x86_64" else []
    names = ["nh_128", *["nh_256"] * ("avx2" in flags), *["nh_512"] * ("avx512f" in flags)]
    source = '#include "nh.h"\n' + "".join(f"void *const all_{name} = {name};" for name in names)
    build = ["cc", "-O2", "-shared", "-fPIC", f"-I{tailrace.net.__path__[0]}", "-xc", "-", "-o", "nh.so"]
    subprocess.run(build, input=source, text=True, cwd=tmp_path, check=True)
    library, draw = ctypes.CDLL(tmp_path / "nh.so"), random.Random(0)
    key, blocks = draw.randbytes(4 * plain_tags.KEY_WORDS), draw.randbytes(5 << 10)
    for name in names:
        found, address = ctypes.create_string_buffer(5 * 32), ctypes.c_void_p.in_dll(library, f"all_{name}")
        ctypes.CFUNCTYPE(None)(address.value)(key, blocks, ctypes.c_size_t(5), found)
        assert found.raw == plain_tags.digests(key, blocks)
