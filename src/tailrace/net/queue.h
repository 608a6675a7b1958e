/* A queue of segments, and how it is written to its socket. sender.c has the thread that does so.
 *
 * A body is tagged a stretch at a time as it leaves. One body is tagged after another, and a body that is sent
 * again gets a new serial, so no nonce serves twice.
 *
 * A borrowed body's pages go to the socket by way of a pipe, uncopied. pages.py has the rule for those.
 */
#pragma once
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#include "segments.h"

#define NEVER INT64_MAX
#define NS_PER_S 1000000000
#define ITEMS_PER_WRITE 32
#define STRETCH_BYTES (256 << 10) /* It stays in the core's cache. All of a user's pipes share 64 MiB by default. */
#define LENT_STRETCH_BYTES (4 << 20) /* Nothing reads a borrowed body from the cache, and TCP is cheaper in bursts. */

/* One segment. */
typedef struct Item {
    struct Item *next;
    struct Queue *queue; /* Its destination, while it is part of a prepared step. */
    Py_buffer body;      /* If that has no object, its bytes are `own`. */
    Py_buffer gate;      /* If it has one, it joins its queue only once that byte is set. See stream/gates.py. */
    int64_t due_ns;      /* The earliest time at which it may be written. */
    uint64_t number;     /* In a channel: how many bodies come before it, and how many bytes those have. */
    uint64_t offset;
    bool borrowed;
    struct {
        Header header; /* A serial of 0 means that it has yet to be made. */
        unsigned char tag[TAG_BYTES];
        bool has_tag;
        Py_ssize_t allowed_bytes, tagged_bytes; /* Of the body. */
        Py_ssize_t written_bytes;               /* Of the whole segment. */
    } try;
    char own[];
} Item;

typedef struct Queue {
    struct Queue *next_active;
    struct Channel *channel; /* NULL if Python makes the headers, and reads the socket. */
    Item *first, *last;
    Item *unwritten; /* The first that has yet to be written whole. Only a channel keeps earlier ones. */
    Tagger bodies;
    int fd;                 /* The queue's own duplicate of the socket, or -1 before `attach` and after `close`. */
    int error;              /* The errno of the write that failed, or 0. */
    int pipe[2];            /* For borrowed bodies, or -1 until the first of them. */
    Py_ssize_t piped_bytes; /* Of the unwritten item: those that lie in the pipe. */
    bool active;            /* The queue is on the thread's list, and so only the thread may close or free it. */
    bool writing;           /* Somebody is reading the unwritten items without the mutex. */
    bool is_awaited;        /* Python has asked for the buffers that were being written at the time. */
    bool closed;
    bool abandoned; /* Python no longer refers to the queue. */
} Queue;

/* The items that are done with, but whose buffers only a thread with the GIL can give back. */
static Item *finished;

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (int64_t)now.tv_sec * NS_PER_S + now.tv_nsec;
}

/* Returns an item with room for a body of its own, or NULL. */
static Item *new_item(size_t size_bytes) {
    Item *item = calloc(1, sizeof *item + size_bytes);
    if (item) item->body = (Py_buffer){.buf = item->own, .len = size_bytes};
    return item;
}

static void finish(Item *item) {
    if (!item->body.obj) return free(item);
    item->next = finished;
    finished = item;
}

static void finish_first(Queue *queue) {
    Item *item = queue->first;
    queue->first = item->next;
    if (queue->unwritten == item) queue->unwritten = item->next;
    finish(item);
}

static Py_ssize_t size_of(const Item *item) {
    return sizeof(Header) + item->body.len + TAG_BYTES;
}

static Py_ssize_t written_of_body(const Item *item) {
    return Py_MAX(0, item->try.written_bytes - (Py_ssize_t)sizeof(Header));
}

/* Tags the next stretch of the body, unless an earlier one is still unwritten. */
static void tag_ahead(Tagger *tagger, Item *item) {
    if (item->try.has_tag || item->try.tagged_bytes > written_of_body(item)) return;
    if (!item->try.tagged_bytes) begin_tag(tagger, item->try.header.serial, "body");
    Py_ssize_t size_bytes = item->borrowed ? LENT_STRETCH_BYTES : STRETCH_BYTES;
    size_bytes = Py_MIN(size_bytes, item->body.len - item->try.tagged_bytes);
    add_to_tag(tagger, (char *)item->body.buf + item->try.tagged_bytes, size_bytes);
    item->try.tagged_bytes += size_bytes;
    if ((item->try.has_tag = item->try.tagged_bytes == item->body.len)) finish_tag(tagger, item->try.tag);
}

enum { HEADER, BODY, TAG, PARTS };

/* Sets what may be written now of each of the item's parts. Returns whether that is all of its rest. */
static bool find_parts(Item *item, struct iovec *parts) {
    Py_ssize_t body_bytes = Py_MIN(item->try.tagged_bytes, item->try.allowed_bytes);
    parts[HEADER] = (struct iovec){&item->try.header, sizeof(Header)};
    parts[BODY] = (struct iovec){item->body.buf, body_bytes};
    parts[TAG] = (struct iovec){item->try.tag, body_bytes == item->body.len ? TAG_BYTES : 0};
    for (size_t part = 0, left = item->try.written_bytes, passed; left; part++, left -= passed) {
        passed = Py_MIN(left, parts[part].iov_len);
        parts[part] = (struct iovec){(char *)parts[part].iov_base + passed, parts[part].iov_len - passed};
    }
    return body_bytes == item->body.len;
}

/* Puts the pages into the pipe, unless it still has some. Returns whether that worked. */
static bool fill_pipe(Queue *queue, const struct iovec *pages) {
    if (queue->piped_bytes) return true;
    if (queue->pipe[0] < 0) {
        if (pipe2(queue->pipe, O_CLOEXEC | O_NONBLOCK) < 0) return false;
        fcntl(queue->pipe[0], F_SETPIPE_SZ, STRETCH_BYTES);
    }
    ssize_t count = vmsplice(queue->pipe[1], pages, 1, SPLICE_F_NONBLOCK);
    queue->piped_bytes = Py_MAX(0, count);
    return count > 0;
}

static ssize_t drain_pipe(Queue *queue, size_t most_bytes, bool has_more) {
    size_t size_bytes = Py_MIN(most_bytes, (size_t)queue->piped_bytes);
    int flags = SPLICE_F_NONBLOCK | (has_more ? SPLICE_F_MORE : 0);
    ssize_t count = splice(queue->pipe[0], NULL, queue->fd, NULL, size_bytes, flags);
    if (count > 0) queue->piped_bytes -= count;
    return count;
}

/* Writes about a stretch of the items, or less if the socket is full. It needs no mutex. */
static ssize_t write_items(Queue *queue, Item **items, size_t count) {
    struct iovec parts[ITEMS_PER_WRITE * PARTS], *own = parts;
    bool has_more = false; /* TCP then holds a short packet back, so it must be certain that more follows. */
    for (size_t i = 0, size_bytes = 0; i < count && size_bytes < STRETCH_BYTES; i++) {
        Item *item = items[i];
        tag_ahead(&queue->bodies, item);
        bool is_whole = find_parts(item, own);
        bool is_free = item->try.allowed_bytes == item->body.len || item->try.allowed_bytes > item->try.tagged_bytes;
        if (item->borrowed && own[HEADER].iov_len) {
            own++, has_more = is_free;
            break;
        }
        /* Some containers forbid vmsplice. The bytes are then copied like any others. */
        if (item->borrowed && own[BODY].iov_len && fill_pipe(queue, &own[BODY]))
            return drain_pipe(queue, own[BODY].iov_len, is_free);
        size_bytes += own[BODY].iov_len;
        own += PARTS;
        if (!is_whole) {
            has_more = is_free;
            break;
        }
    }
    struct msghdr message = {.msg_iov = parts, .msg_iovlen = own - parts};
    return sendmsg(queue->fd, &message, MSG_DONTWAIT | MSG_NOSIGNAL | (has_more ? MSG_MORE : 0));
}
