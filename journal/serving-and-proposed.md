# One record, with a serving and a proposed version
