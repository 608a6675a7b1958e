/* The interpreter of a chain's instructions, which rounds each operation as NumPy does.
 *
 * It is an accumulator machine. The accumulator is ACCUMULATOR_VECTORS vectors, which stay in registers from the first
 * instruction to the last, and an instruction reads its other argument straight from the operand's memory.
 * True and false are the numbers 1 and 0. */

#define Vector TYPED(Vector)
#define Mask TYPED(Mask)
typedef REAL Vector __attribute__((vector_size(WIDTH * sizeof(REAL)), aligned(sizeof(REAL)), may_alias));
typedef KEY Mask __attribute__((vector_size(WIDTH * sizeof(REAL))));

TARGET INLINE Vector TYPED(from_singles)(const float *from) {
    Vector vector;
    for (int lane = 0; lane < WIDTH; lane++)
        vector[lane] = from[lane];
    return vector;
}

TARGET INLINE Vector TYPED(rounded_to_single)(Vector vector) {
    typedef float Singles __attribute__((vector_size(WIDTH * sizeof(float))));
    union { Singles vector; float lanes[WIDTH]; } singles = {__builtin_convertvector(vector, Singles)};
    return TYPED(from_singles)(singles.lanes);
}

TARGET INLINE Vector TYPED(root_of)(Vector vector) {
    Vector roots;
    for (int lane = 0; lane < WIDTH; lane++)
        roots[lane] = sizeof(REAL) == sizeof(float) ? sqrtf(vector[lane]) : sqrt(vector[lane]);
    return roots;
}

#define EACH_VECTOR _Pragma("GCC unroll 8") for (int k = 0; k < ACCUMULATOR_VECTORS; k++)
#define CHOOSE(mask, yes, no) (Vector)(((Mask)(mask) & (Mask)(yes)) | (~(Mask)(mask) & (Mask)(no)))
#define TRUTH(mask) (Vector)((Mask)(mask) & (Mask)(zero + 1))
#define MAGNITUDE(vector) (Vector)((Mask)(vector) & KEY_MAX)

/* In `value`, `a` is a vector of the accumulator, and `b` is the matching vector of the other argument. */
#define CASE(operation, source, argument, value)                                                                       \
    case operation * SOURCES + source:                                                                                 \
        EACH_VECTOR {                                                                                                  \
            __attribute__((unused)) Vector a = accumulator[k], b = (argument);                                         \
            accumulator[k] = (value);                                                                                  \
        }                                                                                                              \
        break;
#define UNARY(operation, value) CASE(operation, SAVED, zero, value)
#define BINARY(operation, value)                                                                                       \
    CASE(operation, SAVED, saved[next->slot][k], value)                                                                \
    CASE(operation, NUMBER, *(const REAL *)runs[next->slot] - zero, value)                                             \
    CASE(operation, ROW, *(const Vector *)((const REAL *)runs[next->slot] + places[k]), value)                         \
    CASE(operation, ROW_OF_SINGLES, TYPED(from_singles)((const float *)runs[next->slot] + places[k]), value)

/* Computes `count` values, which must fill one vector at least. `runs` has the address of each operand's elements. */
TARGET INLINE void TYPED(evaluate)(const Chain *chain, const void *const *runs, REAL *values, Py_ssize_t count) {
    _Alignas(CACHE_LINE_BYTES) Vector saved[CHAIN_SLOTS][ACCUMULATOR_VECTORS];
    const Vector zero = {0};
    const Instruction *end = chain->instructions + chain->length;
    for (Py_ssize_t first = 0; first < count; first += ACCUMULATOR_VECTORS * WIDTH) {
        for (int n = 0; n < chain->stream_count; n++) {
            int slot = chain->streams[n];
            if (chain->sources[slot] == ROW)
                prefetch_ahead((const REAL *)runs[slot] + first, ACCUMULATOR_VECTORS * WIDTH * sizeof(REAL));
            else
                prefetch_ahead((const float *)runs[slot] + first, ACCUMULATOR_VECTORS * WIDTH * sizeof(float));
        }
        /* At the end of the run the vectors overlap, so that no loop is needed for the rest. */
        Py_ssize_t places[ACCUMULATOR_VECTORS];
        Vector accumulator[ACCUMULATOR_VECTORS];
        EACH_VECTOR places[k] = Py_MIN(first + k * WIDTH, count - WIDTH), accumulator[k] = zero;
        for (const Instruction *next = chain->instructions; next < end; next++)
            switch (next->code) {
                BINARY(LOAD, b)
                BINARY(ADD, a + b)
                BINARY(SUBTRACT, a - b)
                BINARY(MULTIPLY, a * b)
                BINARY(DIVIDE, a / b)
                BINARY(MINIMUM, CHOOSE((a < b) | (a != a), a, b))
                BINARY(MAXIMUM, CHOOSE((a > b) | (a != a), a, b))
                BINARY(LESS, TRUTH(a < b))
                BINARY(LESS_EQUAL, TRUTH(a <= b))
                BINARY(GREATER, TRUTH(a > b))
                BINARY(GREATER_EQUAL, TRUTH(a >= b))
                BINARY(EQUAL, TRUTH(a == b))
                BINARY(NOT_EQUAL, TRUTH(a != b))
                BINARY(WHERE, CHOOSE(saved[next->condition][k] != zero, a, b))
                UNARY(SQUARE, a * a)
                UNARY(NEGATE, -a)
                UNARY(ABSOLUTE, MAGNITUDE(a))
                UNARY(ROOT, TYPED(root_of)(a))
                UNARY(NOT, TRUTH(a == zero))
                UNARY(IS_NAN, TRUTH(a != a))
                UNARY(IS_FINITE, TRUTH(MAGNITUDE(a) < (REAL)INFINITY))
                UNARY(ROUND_TO_SINGLE, TYPED(rounded_to_single)(a))
                UNARY(SAVE, saved[next->slot][k] = a)
            default: __builtin_unreachable();
            }
        EACH_VECTOR *(Vector *)(values + places[k]) = accumulator[k];
    }
}

#undef Vector
#undef Mask
#undef EACH_VECTOR
#undef CHOOSE
#undef TRUTH
#undef MAGNITUDE
#undef CASE
#undef UNARY
#undef BINARY
