_FACTORS = {}


def factor(length):
    if length not in _FACTORS:
        _FACTORS[length] = length / 4
    return _FACTORS[length]


def remembered(u):
    return factor(len(u))
