/* The loops for one instruction set: LANES floats in a register, and registers for 3 * BAND sums. */

#define TYPED(name) VARIANT(name##32)
#define REAL float
#define KEY int32_t
#define KEY_MAX INT32_MAX
#include "moments.h"
#include "chain.h"
#include "survey.h"
#undef TYPED
#undef REAL
#undef KEY
#undef KEY_MAX

#define TYPED(name) VARIANT(name##64)
#define REAL double
#define KEY int64_t
#define KEY_MAX INT64_MAX
#include "moments.h"
#include "chain.h"
#include "survey.h"
#undef TYPED
#undef REAL
#undef KEY
#undef KEY_MAX

#include "basis.h"

static const Loops VARIANT(loops) = {
    VARIANT(chain32),   VARIANT(chain64),   VARIANT(survey32), VARIANT(survey64),
    VARIANT(moments32), VARIANT(moments64), VARIANT(project),  VARIANT(decode),
    VARIANT(encode),
};

#undef VARIANT
#undef TARGET
#undef LANES
#undef BAND
