/* A link's segments and their tags, for the native threads. stream/segments.py has the rules.
 *
 *     mark (8) | fields (44) | the header's tag (16) | body | the body's tag (16)
 *
 * stream/tags.py says what a tag is. Its GMAC comes from the OpenSSL that stream/openssl.py finds. Include Python.h first.
 */
#pragma once
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#include "nh.h"

#define KEY_BYTES 32
#define NONCE_BYTES 12
#define TAG_BYTES 16
#define MARK_BYTES 8
#define MAX_BODY_BYTES (64 << 20)
#define DIGESTS_AT_ONCE 128
#define EVP_CTRL_GCM_GET_TAG 0x10

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "headers are little-endian");

typedef struct __attribute__((packed)) {
    unsigned char mark[MARK_BYTES];
    uint64_t serial; /* It counts all headers of its direction, from 1. Both nonces follow from it. */
    uint32_t round;
    uint64_t number;
    uint32_t size_bytes;
    uint64_t received;
    uint32_t damaged;
    uint64_t granted;
    unsigned char tag[TAG_BYTES];
} Header;

/* They are found at run time, so that building needs no headers of OpenSSL. Each module has its own table. */
static struct {
    const void *(*aes_256_gcm)(void);
    void *(*new_context)(void);
    void (*free_context)(void *context);
    int (*control)(void *context, int request, int size, void *answer);
    int (*begin)(void *context, const void *algorithm, void *engine, const void *key, const void *nonce);
    int (*update)(void *context, void *output, int *output_bytes, const void *input, int input_bytes);
    int (*finish)(void *context, void *output, int *output_bytes);
} openssl;

/* It computes one tag at a time. So a body that is tagged in stretches needs a tagger to itself until it ends. */
typedef struct {
    void *context;
    bool has_failed; /* OpenSSL has refused a call for the current tag. */
    unsigned char nh_key[NH_KEY_BYTES];
    unsigned char begun[NH_BLOCK_BYTES]; /* What has come of the next block. */
    size_t begun_bytes;
} Tagger;

/* `part` is "head" or "body". A sender must never begin twice with the same serial and part. */
static inline void begin_tag(Tagger *tagger, uint64_t serial, const char *part) {
    unsigned char nonce[NONCE_BYTES];
    memcpy(nonce, &serial, sizeof serial);
    memcpy(nonce + sizeof serial, part, NONCE_BYTES - sizeof serial);
    tagger->has_failed = openssl.begin(tagger->context, NULL, NULL, NULL, nonce) != 1;
    tagger->begun_bytes = 0;
}

/* Only opening and closing take OpenSSL's locks. Do both with the GIL, so that no fork leaves one held. */
static inline bool open_tagger(Tagger *tagger, const void *key) {
    tagger->context = openssl.new_context();
    if (!tagger->context || openssl.begin(tagger->context, openssl.aes_256_gcm(), NULL, key, NULL) != 1) return false;
    int made_bytes = 0;
    begin_tag(tagger, 0, "hash");
    memset(tagger->nh_key, 0, NH_KEY_BYTES);
    return !tagger->has_failed &&
           openssl.update(tagger->context, tagger->nh_key, &made_bytes, tagger->nh_key, NH_KEY_BYTES) == 1 &&
           made_bytes == NH_KEY_BYTES;
}

static inline void close_tagger(Tagger *tagger) {
    if (tagger->context) openssl.free_context(tagger->context);
    tagger->context = NULL;
}

static inline void add_to_gmac(Tagger *tagger, const void *bytes, size_t count) {
    int ignored;
    if (count && !tagger->has_failed)
        tagger->has_failed = openssl.update(tagger->context, NULL, &ignored, bytes, (int)count) != 1;
}

/* A stretch may have any size. Only a block that lies in two stretches is copied. */
static inline void add_to_tag(Tagger *tagger, const void *stretch, size_t size_bytes) {
    Digest digests[DIGESTS_AT_ONCE];
    for (const unsigned char *next = stretch, *end = next + size_bytes; next < end;) {
        size_t blocks = Py_MIN((size_t)(end - next) / NH_BLOCK_BYTES, DIGESTS_AT_ONCE);
        if (blocks && !tagger->begun_bytes) {
            nh(tagger->nh_key, next, blocks, digests);
            next += blocks * NH_BLOCK_BYTES;
        } else {
            size_t count = Py_MIN((size_t)(end - next), NH_BLOCK_BYTES - tagger->begun_bytes);
            memcpy(tagger->begun + tagger->begun_bytes, next, count);
            next += count;
            blocks = tagger->begun_bytes + count == NH_BLOCK_BYTES;
            tagger->begun_bytes = (tagger->begun_bytes + count) % NH_BLOCK_BYTES;
            nh(tagger->nh_key, tagger->begun, blocks, digests);
        }
        add_to_gmac(tagger, digests, blocks * sizeof *digests);
    }
}

/* If OpenSSL has failed, it returns false and the tag is zero, which the peer takes for damage. */
static inline bool finish_tag(Tagger *tagger, unsigned char *tag) {
    int ignored;
    memset(tag, 0, TAG_BYTES);
    add_to_gmac(tagger, tagger->begun, tagger->begun_bytes);
    return !tagger->has_failed && openssl.finish(tagger->context, tag, &ignored) == 1 &&
           openssl.control(tagger->context, EVP_CTRL_GCM_GET_TAG, TAG_BYTES, tag) == 1;
}

/* Finishes the tag and compares it, in a time that does not depend on where the two differ. */
static inline bool tag_matches(Tagger *tagger, const unsigned char *expected) {
    unsigned char found[TAG_BYTES];
    volatile unsigned char difference = !finish_tag(tagger, found);
    for (int i = 0; i < TAG_BYTES; i++) difference |= found[i] ^ expected[i];
    return !difference;
}

static inline void sign_header(Tagger *tagger, Header *header) {
    begin_tag(tagger, header->serial, "head");
    add_to_tag(tagger, header, sizeof *header - TAG_BYTES);
    finish_tag(tagger, header->tag);
}

static inline bool is_genuine(Tagger *tagger, const Header *header) {
    begin_tag(tagger, header->serial, "head");
    add_to_tag(tagger, header, sizeof *header - TAG_BYTES);
    return tag_matches(tagger, header->tag);
}

/* A module's `use_openssl(table)`, as METH_O. It takes `openssl.functions()`, and returns whether they work. */
static PyObject *use_openssl(PyObject *Py_UNUSED(module), PyObject *table) {
    if (PyBytes_Size(table) != sizeof openssl) return PyErr_Format(PyExc_ValueError, "this is no table of OpenSSL");
    memcpy(&openssl, PyBytes_AsString(table), sizeof openssl);
    Tagger trial;
    bool works = open_tagger(&trial, (char[KEY_BYTES]){0});
    close_tagger(&trial);
    return PyBool_FromLong(works);
}
