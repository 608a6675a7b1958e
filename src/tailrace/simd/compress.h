/* Copies the rows that a mask picks from several columns, for a put of particles behind a filter.
 *
 * It goes through the rows in short batches, and through all columns for each. So the mask is turned into
 * indices only once, and an array of structs comes from memory only once. */

#define BATCH_ROWS 1024

typedef struct {
    Py_buffer source;
    char *to;
} Column;

/* Lists the rows that pass, and returns their number. There is no branch on a single row, which would be
 * mispredicted on about every other one. */
INLINE Py_ssize_t list_passing(uint16_t *indices, const uint8_t *mask, Py_ssize_t rows) {
    Py_ssize_t count = 0, row = 0;
    for (uint64_t eight; row + 8 <= rows; row += 8) {
        memcpy(&eight, mask + row, 8);
        for (int n = 0; eight && n < 8; n++) indices[count] = row + n, count += mask[row + n] & 1;
    }
    for (; row < rows; row++) indices[count] = row, count += mask[row] & 1;
    return count;
}

#define TAKE(size) EACH_RUN memcpy(to + i * (size), from + indices[i] * stride, size)
/* If many rows of a contiguous column pass, nearly all of its cache lines are needed, and are fetched ahead. */
#define TAKE_MANY(size) \
    EACH_RUN __builtin_prefetch(from + (indices[i] + BATCH_ROWS) * (size), 0, 2), \
        memcpy(to + i * (size), from + indices[i] * (size), size)

INLINE void take_rows(Column *column, Py_ssize_t first, const uint16_t *indices, Py_ssize_t count) {
    Py_ssize_t size = column->source.itemsize, stride = column->source.strides[0];
    const char *from = (const char *)column->source.buf + first * stride;
    _Alignas(CACHE_LINE_BYTES) char staged[BATCH_ROWS * sizeof(double)];
    /* Writing past the cache pays only for many whole lines. */
    int is_streamed = count >= BATCH_ROWS / 4 && (size == 4 || size == 8) && (uintptr_t)column->to % 4 == 0;
    char *to = is_streamed ? staged : column->to;
    if (is_streamed && stride == size && size == 8) TAKE_MANY(8);
    else if (is_streamed && stride == size) TAKE_MANY(4);
    else if (size == 8) TAKE(8);
    else if (size == 4) TAKE(4);
    else if (size == 1) TAKE(1);
    else TAKE(size);
    if (is_streamed) stream(column->to, staged, count * size);
    column->to += count * size;
}

static PyObject *compress(PyObject *module, PyObject *args) {
    PyObject *parts, *array;
    Py_buffer piece, mask;
    Py_ssize_t left, offset, held = 0;
    if (!PyArg_ParseTuple(args, "w*O!y*n", &piece, &PyList_Type, &parts, &mask, &left))
        return NULL;
    Column *columns = PyMem_Malloc(PyList_Size(parts) * sizeof(Column));
    if (!columns)
        PyErr_NoMemory();
    for (Column *column = columns; held < PyList_Size(parts) && !PyErr_Occurred(); column++) {
        Py_buffer *source = &column->source;
        if (!PyArg_Parse(PyList_GetItem(parts, held), "(On)", &array, &offset) ||
            PyObject_GetBuffer(array, source, PyBUF_STRIDES))
            break;
        held++;
        if (source->ndim != 1 || source->shape[0] != mask.len || left < 0 || left > mask.len)
            PyErr_SetString(PyExc_ValueError, "the mask does not fit the column");
        else if (offset < 0 || offset > piece.len - left * source->itemsize)
            PyErr_SetString(PyExc_ValueError, "the rows do not fit in the piece");
        else
            column->to = (char *)piece.buf + offset;
    }
    for (Py_ssize_t first = 0; first < mask.len && !PyErr_Occurred(); first += BATCH_ROWS) {
        uint16_t indices[BATCH_ROWS];
        Py_ssize_t count = list_passing(indices, (uint8_t *)mask.buf + first, Py_MIN(BATCH_ROWS, mask.len - first));
        if ((left -= count) < 0)
            PyErr_SetString(PyExc_ValueError, "the mask picks more rows than there is room for");
        else
            for (Py_ssize_t n = 0; n < held; n++) take_rows(columns + n, first, indices, count);
    }
    _mm_sfence(); /* Another thread sends the piece. */
    while (held--) PyBuffer_Release(&columns[held].source);
    PyMem_Free(columns);
    PyBuffer_Release(&piece), PyBuffer_Release(&mask);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
