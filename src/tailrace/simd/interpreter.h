/* A kernel that needs no compiler, for the sums that ranks make. `bytecode.py` writes its instructions, and
 * `instructions.h` has their loops. It adds in the same order as a compiled walk, and so gives the same bits.
 *
 * It takes a batch of the walk's elements at a time, whatever rows those lie in. Each instruction fills a register
 * with its values for the whole batch, and each output then folds one register, or two for complex numbers
 * and for a sum of products. */

#define BATCH_ELEMENTS 512
#define REGISTER_BYTES (16 * BATCH_ELEMENTS + CACHE_LINE_BYTES) /* The extra line spreads them over the cache's sets. */
#define LINE_LANES 16
#define SHORT_LINE 4
#define LONG_ROW 128 /* Such a row's end ends a batch, so that the row can be read in place. */

/* Where the walk is in one array. Its axes are merged as far as it allows, and the fastest comes first. */
typedef struct {
    char *at;
    const char *repeated; /* The element that fills its whole register, if one does. */
    int64_t item_bytes, depth;
    int is_streamed; /* It is read only once and in rows, so it comes from memory and can be fetched ahead. */
    Axis axes[WALK_AXES];
} Cursor;

typedef struct {
    _Alignas(CACHE_LINE_BYTES) char lanes[2][8 * LINE_LANES];
    double carries[2];
    int64_t line, block; /* As in `Walk`. */
    int64_t in_line, in_block;
    Cursor *output;
} Folding;

typedef void Operation(char *restrict to, const char *first, const char *second, const char *third, int64_t count);
typedef void Reduction(Folding *, const char *real, const char *imaginary, int64_t count);

typedef struct {
    Operation *operation;
    int64_t to, from[3];
} Instruction;

typedef struct {
    Reduction *reduction;
    int64_t from[2], filled_bytes, pattern;
} Ending;

typedef struct {
    Kernel kernel;
    int64_t outputs, axes, line, block, constants, instructions, registers;
    /* For each array, an element's bytes and each axis' length and stride. Then each output's `Ending`, the eight bytes
     * that each constant repeats, and the instructions. The registers begin with the operands and the constants. */
    int64_t table[];
} Interpreted;

typedef struct {
    int64_t done;
    int flags;
    Cursor *cursors;
    const char **registers; /* An operand's may point into its array. */
    char *memory;
    Folding foldings[];
} Interpreting;

INLINE const Ending *endings_of(const Interpreted *code) {
    return (const Ending *)(code->table + code->kernel.arrays * (1 + 2 * code->axes));
}

static int64_t interpreted_state_bytes(const Kernel *kernel) {
    const Interpreted *code = (const Interpreted *)kernel;
    return 2 * CACHE_LINE_BYTES + sizeof(Interpreting) + code->outputs * sizeof(Folding) + kernel->arrays * sizeof(Cursor) +
           code->registers * (sizeof(char *) + REGISTER_BYTES);
}

static void begin_interpreted(const Kernel *kernel, void *state, char *const *arrays) {
    const Interpreted *code = (const Interpreted *)kernel;
    const Ending *endings = endings_of(code);
    const int64_t *field = code->table, operands = kernel->arrays - code->outputs;
    Interpreting *run = aligned(state);
    run->done = run->flags = 0;
    run->cursors = (Cursor *)(run->foldings + code->outputs);
    run->registers = (const char **)(run->cursors + kernel->arrays);
    run->memory = aligned(run->registers + code->registers);
    for (int64_t n = 0; n < kernel->arrays; n++) {
        Cursor *cursor = run->cursors + n;
        cursor->at = arrays[n], cursor->repeated = NULL, cursor->item_bytes = *field++, cursor->depth = code->axes;
        for (int64_t axis = 0; axis < code->axes; axis++, field += 2) cursor->axes[axis] = (Axis){field[0], field[1]};
        cursor->is_streamed = cursor->axes->stride == cursor->item_bytes;
        for (const Axis *axis = cursor->axes; axis < cursor->axes + cursor->depth; axis++)
            cursor->is_streamed &= axis->stride || axis->count == 1;
    }
    for (int64_t n = 0; n < code->outputs; n++) {
        run->foldings[n] = (Folding){.line = code->line, .block = code->block, .output = run->cursors + operands + n};
        fill_output(arrays[operands + n], endings[n].filled_bytes, endings[n].pattern);
    }
    const int64_t *patterns = (const int64_t *)(endings + code->outputs);
    for (int64_t n = 0; n < code->registers; n++) run->registers[n] = run->memory + n * REGISTER_BYTES;
    for (int64_t n = 0; n < code->constants; n++)
        fill_output(run->memory + (operands + n) * REGISTER_BYTES, 8 * BATCH_ELEMENTS, patterns[n]);
}

INLINE int64_t left_in_row(const Cursor *cursor) { return cursor->axes->count - cursor->axes->index; }

/* Goes on by no more elements than are left in the row. */
INLINE void move_on(Cursor *cursor, int64_t count) {
    for (Axis *axis = cursor->axes; axis < cursor->axes + cursor->depth; axis++, count = 1) {
        cursor->at += count * axis->stride;
        if ((axis->index += count) < axis->count) return;
        cursor->at -= axis->count * axis->stride, axis->index = 0;
    }
}

static void repeat(char *to, const char *element, int64_t item_bytes, int64_t count) {
    const int64_t size_bytes = count * item_bytes, few = Py_MIN(count, LINE_LANES);
    pick(to, element, few, 0, item_bytes);
    for (int64_t done = few * item_bytes; done < size_bytes; done *= 2) memcpy(to + done, to, Py_MIN(done, size_bytes - done));
}

/* Returns an operand's next elements: in place if they lie side by side, and otherwise collected in `room`. */
static const char *next_batch(Cursor *cursor, char *room, int64_t count) {
    const int64_t item_bytes = cursor->item_bytes, stride = cursor->axes->stride;
    const char *first = cursor->at;
    if (count <= left_in_row(cursor) && (stride == item_bytes || !stride)) {
        if (!stride && cursor->repeated != first) repeat(room, cursor->repeated = first, item_bytes, BATCH_ELEMENTS);
        move_on(cursor, count);
        return stride ? first : room;
    }
    cursor->repeated = NULL;
    for (int64_t done = 0, taken; done < count; done += taken, move_on(cursor, taken)) {
        taken = Py_MIN(count - done, left_in_row(cursor));
        if (stride == item_bytes) memcpy(room + done * item_bytes, cursor->at, taken * item_bytes);
        else if (stride) pick(room + done * item_bytes, cursor->at, taken, stride, item_bytes);
        else repeat(room + done * item_bytes, cursor->at, item_bytes, taken);
    }
    return room;
}

/* How many elements the next batch has, if so many are left. */
INLINE int64_t batch_size(const Cursor *cursors, int64_t operands, int64_t left) {
    int64_t count = Py_MIN(BATCH_ELEMENTS, left);
    for (const Cursor *cursor = cursors; cursor < cursors + operands; cursor++)
        if (cursor->axes->count >= LONG_ROW) count = Py_MIN(count, left_in_row(cursor));
    return count;
}

/* What lies behind a batch in its operands. It is fetched a share at a time, between the loops, so that those and the
 * memory work side by side. The core would stand still during a burst of a whole batch. */
typedef struct {
    int count;
    struct {
        const char *at, *end;
        int64_t share_bytes;
    } operands[WALK_ARRAYS];
} Coming;

INLINE void fetch_share(Coming *coming) {
    for (int n = 0; n < coming->count; n++) {
        const char *at = coming->operands[n].at, *end = Py_MIN(at + coming->operands[n].share_bytes, coming->operands[n].end);
        for (; at < end; at += CACHE_LINE_BYTES) __builtin_prefetch(at);
        coming->operands[n].at = at;
    }
}

static void add_to_interpreted(const Kernel *kernel, void *state, int64_t end, const Fetch *fetch) {
    const Interpreted *code = (const Interpreted *)kernel;
    const Ending *endings = endings_of(code);
    const Instruction *first = (const Instruction *)((const int64_t *)(endings + code->outputs) + code->constants);
    const int64_t operands = kernel->arrays - code->outputs, loop_count = code->instructions + code->outputs;
    Interpreting *run = aligned(state);
    const char **registers = run->registers;
    Coming coming;
    Modes modes = default_modes();
    end = Py_MIN(end, kernel->size);
    for (int64_t count; (count = batch_size(run->cursors, operands, end - run->done)) > 0; run->done += count) {
        coming.count = 0;
        for (int64_t n = 0; n < operands; n++) {
            Cursor *cursor = run->cursors + n;
            if (cursor->is_streamed && count <= left_in_row(cursor)) {
                const char *at = cursor->at + PREFETCH_BYTES;
                const int64_t size_bytes = count * cursor->item_bytes;
                coming.operands[coming.count++] = (__typeof__(*coming.operands)){at, at + size_bytes, size_bytes / loop_count + 1};
            }
            registers[n] = next_batch(cursor, run->memory + n * REGISTER_BYTES, count);
        }
        for (const Instruction *next = first; next < first + code->instructions; next++) {
            fetch_share(&coming);
            next->operation(run->memory + next->to * REGISTER_BYTES, registers[next->from[0]], registers[next->from[1]],
                            registers[next->from[2]], count);
        }
        for (int64_t n = 0; n < code->outputs; n++) {
            fetch_share(&coming);
            endings[n].reduction(run->foldings + n, registers[endings[n].from[0]], registers[endings[n].from[1]], count);
        }
    }
    run->flags |= restore_modes(modes);
}

static int finish_interpreted(const Kernel *kernel, void *state) {
    add_to_interpreted(kernel, state, kernel->size, NULL);
    return ((Interpreting *)aligned(state))->flags;
}

/* What `instructions.h` makes its loops from. */

enum { SUM, SUM_OF_PRODUCTS, MIN, MAX, NANMIN, NANMAX };

/* Hides where a number or a vector came from. */
#ifdef __x86_64__
#define ROUNDED(value) __asm__("" : "+v"(value))
#else
#define ROUNDED(value) __asm__("" : "+m"(value))
#endif
#define EACH_VECTOR _Pragma("GCC unroll 8") for (int n = 0; n < LINE_LANES / WIDTH; n++)
#define OPERATION(name, To, From, value) \
    TARGET static void TYPED(name)(char *restrict to, const char *first, const char *second, const char *third, int64_t count) { \
        typedef From __attribute__((may_alias, aligned(1))) Given; \
        const Given *a = (const Given *)first, *b = (const Given *)second, *c = (const Given *)third; \
        (void)b, (void)c; \
        for (int64_t i = 0; i < count; i++) ((To *)to)[i] = value; \
    }
#define REDUCTION(name, kind, parts) \
    TARGET static void TYPED(name)(Folding *folding, const char *real, const char *imaginary, int64_t count) { \
        TYPED(reduce)(folding, (const char *[]){real, imaginary}, count, kind, parts); \
    }
#define NAMED(name) {#name, TYPE_NAME, (void (*)(void))TYPED(name)}
