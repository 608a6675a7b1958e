/* Checks the segments that come on a link, by the rules in stream/segments.py. It does no I/O, and needs no GIL.
 *
 * Call `read_header` until `is_in_body` is set. Then pass all of the body to `read_body`, in any stretches, and
 * the bytes behind it to `read_tag`. Only if that returns true may the body be used.
 */
#pragma once
#include "segments.h"

typedef struct {
    Tagger tagger;
    unsigned char mark[MARK_BYTES];
    Header latest;           /* The peer's latest genuine header, which has its counts and its grant. */
    uint64_t received;       /* How many bodies have come intact. Empty ones do not count. */
    uint64_t received_bytes; /* The sum of their sizes. */
    uint32_t damaged;
    uint32_t failed_tries;   /* The damaged segments since the last intact one. */
    uint32_t landed_bytes;   /* Of the body that is coming. */
    bool is_in_body;
    bool seeks_mark;
    bool is_oversized; /* The peer has broken the rules, and nothing more is read. */
} Incoming;

/* It needs the GIL, as does the `close_tagger` that ends it. Returns whether it worked. */
static inline bool open_incoming(Incoming *incoming, const void *key, const void *mark) {
    *incoming = (Incoming){.latest.granted = UINT64_MAX};
    memcpy(incoming->mark, mark, MARK_BYTES);
    return open_tagger(&incoming->tagger, key);
}

static inline void note_damage(Incoming *incoming) {
    incoming->damaged++;
    incoming->failed_tries++;
    incoming->seeks_mark = true;
}

/* Returns how many of the bytes it has used up, or 0 if it needs more. */
static inline size_t read_header(Incoming *incoming, const unsigned char *bytes, size_t count) {
    if (incoming->seeks_mark) {
        const unsigned char *mark = memmem(bytes, count, incoming->mark, MARK_BYTES);
        if (!mark) return count > MARK_BYTES ? count - MARK_BYTES : 0; /* The last few may begin a mark. */
        incoming->seeks_mark = false;
        if (mark > bytes) return mark - bytes;
    }
    Header header;
    if (count < sizeof header || incoming->is_oversized) return 0;
    memcpy(&header, bytes, sizeof header);
    /* An old header would turn the counts back. */
    if (!is_genuine(&incoming->tagger, &header) || header.serial <= incoming->latest.serial) {
        note_damage(incoming);
        return sizeof header;
    }
    incoming->latest = header;
    if (header.round != incoming->damaged) {
        incoming->seeks_mark = true;
    } else if (header.number != incoming->received) { /* The search has passed over a header with a damaged mark. */
        note_damage(incoming);
    } else if (header.size_bytes > MAX_BODY_BYTES) {
        incoming->is_oversized = true;
    } else {
        incoming->is_in_body = true;
        begin_tag(&incoming->tagger, header.serial, "body");
    }
    return sizeof header;
}

/* Another thread may ask this while `read_body` runs. */
static inline size_t bytes_to_come(const Incoming *incoming) {
    uint32_t landed_bytes = __atomic_load_n(&incoming->landed_bytes, __ATOMIC_RELAXED);
    return incoming->is_in_body ? incoming->latest.size_bytes - landed_bytes : 0;
}

static inline void read_body(Incoming *incoming, const void *stretch, size_t count) {
    add_to_tag(&incoming->tagger, stretch, count);
    __atomic_store_n(&incoming->landed_bytes, incoming->landed_bytes + count, __ATOMIC_RELAXED);
}

/* Ends the body, and returns whether it is intact. */
static inline bool read_tag(Incoming *incoming, const unsigned char *tag) {
    incoming->is_in_body = false;
    incoming->landed_bytes = 0;
    if (!tag_matches(&incoming->tagger, tag)) {
        note_damage(incoming);
        return false;
    }
    incoming->failed_tries = 0;
    incoming->received += incoming->latest.size_bytes > 0;
    incoming->received_bytes += incoming->latest.size_bytes;
    return true;
}
