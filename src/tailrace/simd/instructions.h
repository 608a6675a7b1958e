/* The interpreter's loops for one type. A register holds it as `VALUE`, and an output as `STORED`, in `BYTES`.
 * A type that registers never hold as itself is not `IS_HELD`, and only ends a reduction.
 * Each operation is a loop of its own, so the compiler cannot fuse two roundings into one. */

typedef VALUE __attribute__((may_alias, aligned(1))) TYPED(Value);
typedef STORED __attribute__((may_alias, aligned(1))) TYPED(Stored);

/* As `Code.apply` in vectors.py has it, down to which of two zeros wins. */
TARGET INLINE VALUE TYPED(folded)(const int kind, VALUE new, VALUE old) {
    if (kind == SUM) return new + old;
    int wins = kind == MIN || kind == NANMIN ? new < old : new > old;
    return (wins | (kind == MIN || kind == MAX ? new != new : old != old)) ? new : old;
}

TARGET INLINE VALUE TYPED(neutral)(const int kind) {
    return kind == SUM ? 0 : kind == MIN ? HIGHEST : kind == MAX ? LOWEST : IS_REAL ? (VALUE)NAN : 0;
}

/* Folds a stretch of a block into its lanes. An element's lane is its number in the line, modulo `LINE_LANES`. */
TARGET INLINE void TYPED(add_to_lanes)(VALUE *restrict lanes, const TYPED(Value) *values, int64_t count, int64_t lane,
                                       const int kind) {
    int64_t i = 0;
    for (; lane % LINE_LANES && i < count; i++, lane++) lanes[lane] = TYPED(folded)(kind, values[i], lanes[lane]);
    for (; i + LINE_LANES <= count; i += LINE_LANES)
        _Pragma("GCC unroll 1") for (int n = 0; n < LINE_LANES; n++) lanes[n] = TYPED(folded)(kind, values[i + n], lanes[n]);
    for (lane = 0; i < count; i++, lane++) lanes[lane] = TYPED(folded)(kind, values[i], lanes[lane]);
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
        int is_compensated = IS_REAL && kind == SUM && folding->line > folding->block;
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
            for (int64_t i = 0; i < count; i++)
                for (int part = 0; part < parts; part++)
                    output[i * parts + part] = TYPED(folded)(kind, values[part][at + i], output[i * parts + part]);
            move_on(cursor, count);
            continue;
        }
        count = Py_MIN(size - at, Py_MIN(folding->block - folding->in_block, folding->line - folding->in_line));
        if (count == folding->line && count <= SHORT_LINE) { /* The other lanes would stay idle. */
            for (int part = 0; part < parts; part++) {
                VALUE lanes[SHORT_LINE], neutral = TYPED(neutral)(kind);
                _Pragma("GCC unroll 4") for (int n = 0; n < SHORT_LINE; n++)
                    lanes[n] = n < count ? TYPED(folded)(kind, values[part][at + n], neutral) : neutral;
                output[part] = TYPED(folded)(kind, TYPED(total_of)(lanes, SHORT_LINE, kind), output[part]);
            }
            move_on(cursor, 1);
            continue;
        }
        for (int part = 0; part < parts; part++) {
            VALUE *lanes = (VALUE *)folding->lanes[part];
            for (int n = 0; !folding->in_block && n < LINE_LANES; n++) lanes[n] = TYPED(neutral)(kind);
            TYPED(add_to_lanes)(lanes, values[part] + at, count, folding->in_line % LINE_LANES, kind);
        }
        folding->in_line += count, folding->in_block += count;
        if (folding->in_block < folding->block && folding->in_line < folding->line) continue;
        TYPED(end_block)(folding, kind, parts);
        folding->in_block = 0;
        if (folding->in_line == folding->line) folding->in_line = 0, move_on(cursor, 1);
    }
}

/* Both values are loaded beforehand, which lets the compiler make vectors of the choice. */
TARGET INLINE VALUE TYPED(either)(char condition, VALUE yes, VALUE no) { return condition ? yes : no; }

REDUCTION(min, MIN, 1)
REDUCTION(max, MAX, 1)
#if IS_HELD
OPERATION(less, uint8_t, VALUE, a[i] < b[i])
OPERATION(less_equal, uint8_t, VALUE, a[i] <= b[i])
OPERATION(equal, uint8_t, VALUE, a[i] == b[i])
OPERATION(not_equal, uint8_t, VALUE, a[i] != b[i])
OPERATION(where, VALUE, VALUE, TYPED(either)(third[i], a[i], b[i]))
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
    NAMED(complex_sum),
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

#undef TYPED
#undef TYPE_NAME
#undef VALUE
#undef STORED
#undef BYTES
#undef IS_REAL
#undef IS_HELD
#undef LOWEST
#undef HIGHEST
