/* The interpreter's loops for one type. A register holds it as `VALUE`, and an output as `STORED`, in `BYTES`.
 * A type that registers never hold as itself is not `IS_HELD`, and only ends a reduction.
 * Each operation is a loop of its own, or is marked `ROUNDED`, so the compiler cannot fuse two roundings into one. */

typedef VALUE __attribute__((may_alias, aligned(1))) TYPED(Value);
typedef STORED __attribute__((may_alias, aligned(1))) TYPED(Stored);
typedef __typeof__(_Generic((VALUE)0, float: (uint32_t)0, uint8_t: (uint8_t)0, default: (uint64_t)0)) TYPED(Bits);
typedef VALUE __attribute__((vector_size(Py_MIN(4 * LANES, LINE_LANES * sizeof(VALUE))), may_alias, aligned(1))) TYPED(Vector);
#define WIDTH ((int)(sizeof(TYPED(Vector)) / sizeof(VALUE)))

/* As `Code.apply` in vectors.py has it, down to which of two zeros wins. */
TARGET INLINE VALUE TYPED(folded)(const int kind, VALUE new, VALUE old) {
    if (kind == SUM || kind == SUM_OF_PRODUCTS) return new + old;
    int wins = kind == MIN || kind == NANMIN ? new < old : new > old;
    return (wins | (kind == MIN || kind == MAX ? new != new : old != old)) ? new : old;
}

TARGET INLINE VALUE TYPED(neutral)(const int kind) {
    return kind == SUM || kind == SUM_OF_PRODUCTS ? 0 : kind == MIN ? HIGHEST : kind == MAX ? LOWEST : IS_REAL ? (VALUE)NAN : 0;
}

/* Folds in element number `i`. Only a sum of products reads the `factors`. */
TARGET INLINE VALUE TYPED(with_term)(const int kind, VALUE old, const TYPED(Value) *values, const TYPED(Value) *factors,
                                     int64_t i) {
    VALUE new = values[i];
    if (kind == SUM_OF_PRODUCTS) {
        new *= factors[i];
        ROUNDED(new);
    }
    return TYPED(folded)(kind, new, old);
}

/* The same for a vector of elements, from number `i` on. */
TARGET INLINE TYPED(Vector) TYPED(with_terms)(const int kind, TYPED(Vector) old, const TYPED(Value) *values,
                                              const TYPED(Value) *factors, int64_t i) {
    TYPED(Vector) new = *(const TYPED(Vector) *)(values + i);
    if (kind == SUM_OF_PRODUCTS) {
        new *= *(const TYPED(Vector) *)(factors + i);
        ROUNDED(new);
    }
    if (kind == SUM || kind == SUM_OF_PRODUCTS) return new + old;
    typedef __typeof__(new < old) Mask;
    Mask wins = (kind == MIN || kind == NANMIN ? new < old : new > old) | (kind == MIN || kind == MAX ? new != new : old != old);
    return (TYPED(Vector))(((Mask)new & wins) | ((Mask)old & ~wins));
}

/* Folds a stretch of a block into its lanes. An element's lane is its number in the line, modulo `LINE_LANES`. */
TARGET INLINE void TYPED(add_to_lanes)(VALUE *restrict lanes, const TYPED(Value) *values, const TYPED(Value) *factors,
                                       int64_t count, int64_t lane, const int kind) {
    int64_t i = 0;
    for (; lane % LINE_LANES && i < count; i++, lane++) lanes[lane] = TYPED(with_term)(kind, lanes[lane], values, factors, i);
    TYPED(Vector) held[LINE_LANES / WIDTH]; /* They stay in registers. */
    EACH_VECTOR held[n] = ((TYPED(Vector) *)lanes)[n];
    for (; i + LINE_LANES <= count; i += LINE_LANES)
        EACH_VECTOR held[n] = TYPED(with_terms)(kind, held[n], values, factors, i + n * WIDTH);
    EACH_VECTOR ((TYPED(Vector) *)lanes)[n] = held[n];
    for (lane = 0; i < count; i++, lane++) lanes[lane] = TYPED(with_term)(kind, lanes[lane], values, factors, i);
}

TARGET INLINE VALUE TYPED(total_of)(const VALUE *lanes, const int count, const int kind) {
    VALUE left[LINE_LANES];
    _Pragma("GCC unroll 16") for (int n = 0; n < count; n++) left[n] = lanes[n];
    _Pragma("GCC unroll 4") for (int half = count / 2; half; half /= 2)
        _Pragma("GCC unroll 8") for (int n = 0; n < half; n++) left[n] = TYPED(folded)(kind, left[n], left[n + half]);
    return left[0];
}

/* As `_end_block` in loops.py: the blocks of a long line add up by Kahan's method. */
TARGET INLINE void TYPED(end_block)(Folding *folding, const int kind, const int parts) {
    TYPED(Stored) *output = (TYPED(Stored) *)folding->output->at;
    int carries_on = folding->in_line < folding->line;
    for (int part = 0; part < parts; part++) {
        VALUE total = TYPED(total_of)((VALUE *)folding->lanes[part], LINE_LANES, kind), old = output[part];
        int is_compensated = IS_REAL && (kind == SUM || kind == SUM_OF_PRODUCTS) && folding->line > folding->block;
        if (is_compensated) total += folding->carries[part];
        VALUE new = output[part] = TYPED(folded)(kind, total, old);
        if (is_compensated) folding->carries[part] = (old - new) + total, carries_on &= isfinite(folding->carries[part]) != 0;
    }
    if (!carries_on) folding->carries[0] = folding->carries[1] = 0;
}

TARGET INLINE void TYPED(reduce)(Folding *folding, const char *const *registers, int64_t size, const int kind, const int parts) {
    Cursor *cursor = folding->output;
    const TYPED(Value) *values[] = {(const TYPED(Value) *)registers[0], (const TYPED(Value) *)registers[1]};
    for (int64_t at = 0, count; at < size; at += count) {
        TYPED(Stored) *restrict output = (TYPED(Stored) *)cursor->at;
        if (!folding->line) { /* The fastest axis is kept, so each value has an element of its own. */
            count = Py_MIN(size - at, left_in_row(cursor));
            int64_t i = 0;
            for (; IS_HELD && parts == 1 && i + WIDTH <= count; i += WIDTH) {
                TYPED(Vector) *own = (TYPED(Vector) *)(output + i);
                *own = TYPED(with_terms)(kind, *own, values[0], values[1], at + i);
            }
            for (; i < count; i++)
                for (int part = 0; part < parts; part++)
                    output[i * parts + part] = TYPED(with_term)(kind, output[i * parts + part], values[part], values[1], at + i);
            move_on(cursor, count);
            continue;
        }
        count = Py_MIN(size - at, Py_MIN(folding->block - folding->in_block, folding->line - folding->in_line));
        if (count == folding->line && count <= SHORT_LINE) { /* The other lanes would stay idle. */
            for (int part = 0; part < parts; part++) {
                VALUE lanes[SHORT_LINE], neutral = TYPED(neutral)(kind);
                _Pragma("GCC unroll 4") for (int n = 0; n < SHORT_LINE; n++)
                    lanes[n] = n < count ? TYPED(with_term)(kind, neutral, values[part], values[1], at + n) : neutral;
                output[part] = TYPED(folded)(kind, TYPED(total_of)(lanes, SHORT_LINE, kind), output[part]);
            }
            move_on(cursor, 1);
            continue;
        }
        for (int part = 0; part < parts; part++) {
            VALUE *lanes = (VALUE *)folding->lanes[part];
            for (int n = 0; !folding->in_block && n < LINE_LANES; n++) lanes[n] = TYPED(neutral)(kind);
            TYPED(add_to_lanes)(lanes, values[part] + at, values[1] + at, count, folding->in_line % LINE_LANES, kind);
        }
        folding->in_line += count, folding->in_block += count;
        if (folding->in_block < folding->block && folding->in_line < folding->line) continue;
        TYPED(end_block)(folding, kind, parts);
        folding->in_block = 0;
        if (folding->in_line == folding->line) folding->in_line = 0, move_on(cursor, 1);
    }
}

REDUCTION(min, MIN, 1)
REDUCTION(max, MAX, 1)
#if IS_HELD
OPERATION(less, uint8_t, VALUE, a[i] < b[i])
OPERATION(less_equal, uint8_t, VALUE, a[i] <= b[i])
OPERATION(equal, uint8_t, VALUE, a[i] == b[i])
OPERATION(not_equal, uint8_t, VALUE, a[i] != b[i])
OPERATION(where, TYPED(Bits), TYPED(Bits), b[i] ^ ((a[i] ^ b[i]) & -(TYPED(Bits))third[i])) /* A choice would be a branch. */
OPERATION(from_bool, VALUE, uint8_t, a[i] != 0)
#endif
#if IS_REAL
OPERATION(add, VALUE, VALUE, a[i] + b[i])
OPERATION(subtract, VALUE, VALUE, a[i] - b[i])
OPERATION(multiply, VALUE, VALUE, a[i] * b[i])
OPERATION(divide, VALUE, VALUE, a[i] / b[i])
OPERATION(negative, VALUE, VALUE, -a[i])
OPERATION(fma, VALUE, VALUE, _Generic((VALUE)0, float: fmaf, double: fma)(a[i], b[i], c[i]))
OPERATION(sqrt, VALUE, VALUE, _Generic((VALUE)0, float: sqrtf, double: sqrt)(a[i]))
OPERATION(absolute, VALUE, VALUE, _Generic((VALUE)0, float: fabsf, double: fabs)(a[i]))
OPERATION(real_part, VALUE, VALUE, a[2 * i])
OPERATION(imaginary_part, VALUE, VALUE, a[2 * i + 1])
OPERATION(from_float32, VALUE, float, a[i])
OPERATION(from_float64, VALUE, double, a[i])
OPERATION(from_int64, VALUE, int64_t, a[i])
REDUCTION(nanmin, NANMIN, 1)
REDUCTION(nanmax, NANMAX, 1)
#endif

#if IS_REAL && BYTES == 8
REDUCTION(complex_sum, SUM, 2)
REDUCTION(sum_of_products, SUM_OF_PRODUCTS, 1)
#endif
#if BYTES == 8
REDUCTION(sum, SUM, 1)
#endif
#if !IS_REAL && BYTES == 8
OPERATION(from_int8, VALUE, int8_t, a[i])
OPERATION(from_int16, VALUE, int16_t, a[i])
OPERATION(from_int32, VALUE, int32_t, a[i])
OPERATION(from_uint8, VALUE, uint8_t, a[i])
OPERATION(from_uint16, VALUE, uint16_t, a[i])
OPERATION(from_uint32, VALUE, uint32_t, a[i])
#endif
#if BYTES == 1
OPERATION(and, VALUE, VALUE, a[i] & b[i])
OPERATION(or, VALUE, VALUE, a[i] | b[i])
#endif

static const Named TYPED(instructions)[] = {
    NAMED(min), NAMED(max),
#if IS_HELD
    NAMED(less), NAMED(less_equal), NAMED(equal), NAMED(not_equal), NAMED(where), NAMED(from_bool),
#endif
#if IS_REAL
    NAMED(add), NAMED(subtract), NAMED(multiply), NAMED(divide), NAMED(negative), NAMED(fma), NAMED(sqrt), NAMED(absolute),
    NAMED(real_part), NAMED(imaginary_part), NAMED(from_float32), NAMED(from_float64), NAMED(from_int64),
    NAMED(nanmin), NAMED(nanmax),
#endif
#if IS_REAL && BYTES == 8
    NAMED(complex_sum), NAMED(sum_of_products),
#endif
#if BYTES == 8
    NAMED(sum),
#endif
#if !IS_REAL && BYTES == 8
    NAMED(from_int8), NAMED(from_int16), NAMED(from_int32), NAMED(from_uint8), NAMED(from_uint16), NAMED(from_uint32),
#endif
#if BYTES == 1
    NAMED(and), NAMED(or),
#endif
    {NULL},
};

#undef WIDTH
#undef TYPED
#undef TYPE_NAME
#undef VALUE
#undef STORED
#undef BYTES
#undef IS_REAL
#undef IS_HELD
#undef LOWEST
#undef HIGHEST
