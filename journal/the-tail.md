# The tail, and how far fast machines run ahead

## The questions

One machine has no slow links that change from step to step, so only separate machines can answer these.

1. What do plain sockets carry when they take turns with Tailrace, with a barrier after each step and with none?
2. In a flood, do fast machines wait for slow ones, and what keeps them from running ahead? What does a longer window gain?
3. Which control of the links carries most in a flood, with and without added delay, and keeps the alert within its second?
4. After the changes, where does a step's time go at full size, and how long does an epoch take there?

Sixteen machines answer the first three. The last needs 256, once.
