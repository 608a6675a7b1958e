/* The interpreter's loops for each type, in one instruction set. */

#define TYPED(name) VARIANT(float32_##name)
#define TYPE_NAME "float32"
#define VALUE float
#define STORED float
#define BYTES 4
#define IS_REAL 1
#define IS_HELD 1
#define LOWEST -INFINITY
#define HIGHEST INFINITY
#include "instructions.h"

#define TYPED(name) VARIANT(float64_##name)
#define TYPE_NAME "float64"
#define VALUE double
#define STORED double
#define BYTES 8
#define IS_REAL 1
#define IS_HELD 1
#define LOWEST -INFINITY
#define HIGHEST INFINITY
#include "instructions.h"

#define TYPED(name) VARIANT(int64_##name)
#define TYPE_NAME "int64"
#define VALUE int64_t
#define STORED int64_t
#define BYTES 8
#define IS_REAL 0
#define IS_HELD 1
#define LOWEST INT64_MIN
#define HIGHEST INT64_MAX
#include "instructions.h"

#define TYPED(name) VARIANT(int32_##name)
#define TYPE_NAME "int32"
#define VALUE int64_t
#define STORED int32_t
#define BYTES 4
#define IS_REAL 0
#define IS_HELD 0
#define LOWEST INT32_MIN
#define HIGHEST INT32_MAX
#include "instructions.h"

#define TYPED(name) VARIANT(bool_##name)
#define TYPE_NAME "bool"
#define VALUE uint8_t
#define STORED uint8_t
#define BYTES 1
#define IS_REAL 0
#define IS_HELD 1
#define LOWEST 0
#define HIGHEST 1
#include "instructions.h"

static const Named *const VARIANT(instructions)[] = {
    VARIANT(float32_instructions), VARIANT(float64_instructions), VARIANT(int64_instructions),
    VARIANT(int32_instructions), VARIANT(bool_instructions), NULL,
};
