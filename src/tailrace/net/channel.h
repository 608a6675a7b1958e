/* A channel is a rank's link to a worker, of which the thread runs both directions. See channel.py.
 *
 * It follows the rules in stream/segments.py: it numbers the bodies, keeps them until they are confirmed, sends
 * them again after damage, and stays within the peer's grant. The bodies that come are *mail* for Python.
 *
 * Everything here needs the mutex of sender.c, but not the GIL.
 */
#pragma once
#include <sys/timerfd.h>

#include "incoming.h"
#include "queue.h"

#define COPIED_BYTES (16 << 10) /* As in stream/segments.py. */
#define UNGRANTED_BYTES 1024    /* A body of up to this size needs no grant. */
#define MAIL_BYTES (1 << 20)    /* With this much uncollected, the rest is left in the socket. */
#define MOST_OTHERS 3
#define MOST_ANSWERS 15 /* In one rest. So a rank that hangs with the GIL falls silent, and can be given up. */

/* What the thread does in Python's place, as long as nothing but the same heartbeat comes, or `Proceed`. */
typedef struct {
    PyObject *terms; /* It keeps all that the pointers refer to alive. NULL unless Python is resting. */
    const char *heartbeat, *answer, *proceed;
    Py_ssize_t heartbeat_bytes, answer_bytes, proceed_bytes;
    Queue *others[MOST_OTHERS]; /* They get one answer in `period`. */
    int period, answers;
    long count;      /* Of the heartbeats. It starts at any number. */
    int alarm_fd;    /* Python's timer, which each heartbeat puts off. */
    int64_t patience_ns, alarm_ns;
    int64_t mail_ns; /* When the first mail came, or NEVER. */
} Rest;

typedef struct Channel {
    Queue *next_with_news;
    long name;
    Tagger headers;
    uint64_t serial, body_count, body_bytes;
    uint32_t round;
    uint32_t told_round, told_damaged; /* What the latest header has said. */
    uint64_t told_bytes;
    Incoming incoming;
    unsigned char unparsed[sizeof(Header)];
    size_t unparsed_bytes;
    char *mail; /* Checked bodies, and behind them the one that is coming. */
    size_t mail_bytes, mail_capacity;
    int ending;     /* -1 while it is open. Then the errno, or 0 for the end of the stream. */
    bool has_news;  /* It is on the list of those that Python should look at. */
    uint32_t events; /* What the thread waits for on its socket. It is 0 while nothing is to be read. */
    bool is_quiet;  /* Python is resting, and will take its confirmed buffers back when it wakes anyway. */
    Rest rest;
} Channel;

static Item *held; /* The items whose gates are shut, in the order in which they came. */
static Queue *with_news;
static bool news_due; /* Python has yet to be woken for something. */

static void activate(Queue *queue);

static void note_news(Queue *queue) {
    Channel *channel = queue->channel;
    if (channel->has_news) return;
    channel->has_news = news_due = true;
    channel->next_with_news = with_news;
    with_news = queue;
}

static void forget_news(Queue *queue) {
    if (!queue->channel->has_news) return;
    Queue **place = &with_news;
    while (*place != queue) place = &(*place)->channel->next_with_news;
    *place = queue->channel->next_with_news;
    queue->channel->has_news = false;
}

static void end_channel(Queue *queue, int ending) {
    if (queue->channel->ending < 0) queue->channel->ending = ending;
    note_news(queue);
}

static void append(Queue *queue, Item *item) {
    if (queue->closed) return finish(item);
    Channel *channel = queue->channel;
    if (channel) {
        item->number = channel->body_count, item->offset = channel->body_bytes;
        channel->body_count += item->body.len > 0, channel->body_bytes += item->body.len;
    }
    item->next = NULL;
    *(queue->first ? &queue->last->next : &queue->first) = item;
    queue->last = item;
    if (!queue->unwritten) queue->unwritten = item;
}

static void send_copy(Queue *queue, const char *body, size_t size_bytes) {
    Item *item = new_item(size_bytes);
    if (!item) return end_channel(queue, ENOMEM);
    memcpy(item->own, body, size_bytes);
    append(queue, item);
    activate(queue);
}

static void make_header(Channel *channel, Item *item) {
    const Incoming *incoming = &channel->incoming;
    Header *header = &item->try.header;
    *header = (Header){.serial = ++channel->serial, .round = channel->round, .number = item->number,
                       .size_bytes = item->body.len, .received = incoming->received,
                       .damaged = incoming->damaged, .granted = UINT64_MAX};
    memcpy(header->mark, incoming->mark, MARK_BYTES);
    sign_header(&channel->headers, header);
    channel->told_round = channel->round;
    channel->told_damaged = incoming->damaged, channel->told_bytes = incoming->received_bytes;
}

/* Whether the peer drops what it gets, and waits for a new round. */
static bool is_outdated(const Channel *channel) {
    return channel && channel->round != channel->incoming.latest.damaged;
}

/* Whether either direction awaits a new round. Only a header starts that, and none fits into the middle of a body. */
static bool is_mending(const Channel *channel) {
    return is_outdated(channel) || channel->incoming.latest.round != channel->incoming.damaged;
}

/* How much of the body may have been written by now. The damage may have hit the grant itself. */
static Py_ssize_t allowed_of_body(const Channel *channel, const Item *item) {
    if (!channel || item->body.len <= UNGRANTED_BYTES || is_mending(channel)) return item->body.len;
    uint64_t granted = channel->incoming.latest.granted;
    uint64_t room_bytes = Py_MAX(granted > item->offset ? granted - item->offset : 0, (uint64_t)written_of_body(item));
    return Py_MIN(room_bytes, (uint64_t)item->body.len);
}

/* A header needs no grant, since it is the request for one. */
static bool awaits_grant(const Queue *queue) {
    const Item *item = queue->unwritten;
    Py_ssize_t allowed_bytes = allowed_of_body(queue->channel, item);
    return allowed_bytes < item->body.len && item->try.written_bytes == (Py_ssize_t)sizeof(Header) + allowed_bytes;
}

/* Acts on the peer's latest header, and gives the peer a header if it waits for one. */
static void settle(Queue *queue) {
    Channel *channel = queue->channel;
    const Incoming *incoming = &channel->incoming;
    if (queue->writing || queue->closed) return;
    if (incoming->latest.received > (queue->unwritten ? queue->unwritten->number : channel->body_count))
        return end_channel(queue, EPROTO);
    for (Item *item; (item = queue->first) != queue->unwritten; finish_first(queue)) {
        if (item->body.len && item->number >= incoming->latest.received) break;
        news_due |= item->body.len > COPIED_BYTES && !channel->is_quiet;
    }
    if (is_outdated(channel) && !(queue->unwritten && queue->unwritten->try.written_bytes)) {
        channel->round = incoming->latest.damaged;
        for (Item *item = queue->unwritten = queue->first; item; item = item->next)
            memset(&item->try, 0, sizeof item->try);
    }
    bool owes_header = channel->told_round != channel->round || channel->told_damaged != incoming->damaged ||
                       incoming->received_bytes - channel->told_bytes > COPIED_BYTES;
    if (owes_header && !queue->unwritten) send_copy(queue, "", 0);
    activate(queue);
}

static void set_timer(int fd, int64_t at_ns) {
    struct itimerspec when = {0};
    if (at_ns != NEVER) when.it_value = (struct timespec){at_ns / NS_PER_S, at_ns % NS_PER_S};
    timerfd_settime(fd, TFD_TIMER_ABSTIME, &when, NULL);
}

/* A rank with uncollected mail answers nothing, so a heartbeat still shows that its Python is not behind. */
static bool answer_heartbeat(Queue *queue, const char *body, Py_ssize_t size_bytes) {
    Rest *rest = &queue->channel->rest;
    if (!rest->terms || rest->mail_ns != NEVER || rest->answers == MOST_ANSWERS) return false;
    if (size_bytes != rest->heartbeat_bytes || memcmp(body, rest->heartbeat, size_bytes)) return false;
    send_copy(queue, rest->answer, rest->answer_bytes);
    rest->answers++;
    if (++rest->count % rest->period == 0)
        for (int i = 0; i < MOST_OTHERS && rest->others[i]; i++)
            send_copy(rest->others[i], rest->answer, rest->answer_bytes);
    __atomic_store_n(&rest->alarm_ns, now_ns() + rest->patience_ns, __ATOMIC_RELAXED);
    set_timer(rest->alarm_fd, rest->alarm_ns);
    return true;
}

static void end_delays(Queue *queue) {
    for (Item *item = queue->unwritten; item; item = item->next) item->due_ns = 0;
    for (Item *item = held; item; item = item->next)
        if (item->queue == queue) item->due_ns = 0;
}

/* Acts on a body that begins with `Proceed`. Returns whether it has nothing else. */
static bool proceed(const Rest *rest, const char *body, Py_ssize_t size_bytes) {
    if (!rest->terms || size_bytes < rest->proceed_bytes || memcmp(body, rest->proceed, rest->proceed_bytes)) return false;
    for (int i = 0; i < MOST_OTHERS && rest->others[i]; i++) end_delays(rest->others[i]);
    return size_bytes == rest->proceed_bytes && rest->mail_ns == NEVER;
}

static void take_body(Queue *queue, size_t size_bytes) {
    Channel *channel = queue->channel;
    const char *body = channel->mail + channel->mail_bytes;
    if (!size_bytes || answer_heartbeat(queue, body, size_bytes) || proceed(&channel->rest, body, size_bytes)) return;
    channel->mail_bytes += size_bytes;
    if (channel->rest.mail_ns == NEVER) __atomic_store_n(&channel->rest.mail_ns, now_ns(), __ATOMIC_RELAXED);
    note_news(queue);
}

static bool make_room_for_body(Channel *channel) {
    size_t size_bytes = channel->mail_bytes + channel->incoming.latest.size_bytes;
    if (size_bytes <= channel->mail_capacity) return true;
    char *grown = realloc(channel->mail, size_bytes + COPIED_BYTES);
    if (grown) channel->mail = grown, channel->mail_capacity = size_bytes + COPIED_BYTES;
    return grown;
}

/* Takes the next bytes from the peer. `bytes` must have room for a header in front of it. */
static void take_bytes(Queue *queue, unsigned char *bytes, size_t count) {
    Channel *channel = queue->channel;
    Incoming *incoming = &channel->incoming;
    bytes = memcpy(bytes - channel->unparsed_bytes, channel->unparsed, channel->unparsed_bytes);
    count += channel->unparsed_bytes;
    for (size_t used = 1; used && count; bytes += used, count -= used) {
        if (!incoming->is_in_body) {
            used = read_header(incoming, bytes, count);
            if (incoming->is_oversized) return end_channel(queue, EMSGSIZE);
            if (incoming->is_in_body && !make_room_for_body(channel)) return end_channel(queue, ENOMEM);
        } else if ((used = Py_MIN(count, bytes_to_come(incoming)))) {
            memcpy(channel->mail + channel->mail_bytes + incoming->landed_bytes, bytes, used);
            read_body(incoming, bytes, used);
        } else if (count >= TAG_BYTES) {
            used = TAG_BYTES;
            if (read_tag(incoming, bytes)) take_body(queue, incoming->latest.size_bytes);
        }
    }
    memcpy(channel->unparsed, bytes, channel->unparsed_bytes = count);
    settle(queue);
}

static void read_some(Queue *queue) {
    unsigned char inbox[sizeof(Header) + COPIED_BYTES];
    ssize_t count = recv(queue->fd, inbox + sizeof(Header), COPIED_BYTES, MSG_DONTWAIT);
    if (count > 0) take_bytes(queue, inbox + sizeof(Header), count);
    else if (!count || (errno != EAGAIN && errno != EINTR)) end_channel(queue, count ? errno : 0);
}

/* Gives the items of steps that have been put to their queues. Each run of small ones is copied into one body. */
static void append_launched(Item *item) {
    while (item) {
        Item *end = item, *joined = NULL;
        size_t size_bytes = 0;
        for (; end && end->queue == item->queue && end->due_ns == item->due_ns; end = end->next) {
            if (end->body.len > COPIED_BYTES || size_bytes + end->body.len > STRETCH_BYTES) break;
            size_bytes += end->body.len;
        }
        Queue *queue = item->queue;
        if (end == item || !(joined = new_item(size_bytes))) {
            end = item->next;
            append(queue, item);
        } else {
            joined->due_ns = item->due_ns;
            char *place = joined->own;
            for (Item *next; item != end; item = next) {
                place = mempcpy(place, item->body.buf, item->body.len);
                next = item->next;
                finish(item);
            }
            append(queue, joined);
        }
        activate(queue);
        item = end;
    }
}

/* Takes further items, and gives the queues all that no gate holds back. A frame's items come together and have one gate,
 * which is looked at once for them all. So nothing gets into the middle of a frame. */
static void pass_gates(Item *further) {
    Item **place = &held, *passed = NULL, **passed_end = &passed;
    while (*place) place = &(*place)->next;
    *place = further;
    const char *gate = NULL;
    bool is_open = true;
    for (Item *item = *(place = &held); item; item = *place) {
        if (item->gate.buf != gate) gate = item->gate.buf, is_open = !gate || __atomic_load_n(gate, __ATOMIC_ACQUIRE);
        if (is_open || item->queue->closed) *place = item->next, *passed_end = item, passed_end = &item->next;
        else place = &item->next;
    }
    *passed_end = NULL;
    append_launched(passed);
}
