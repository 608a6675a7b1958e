"""One seed's story, in which any of the product's features may meet any other, amid single faults.

A story has one or two *days*, each with a cluster of its own. On each, the `solver` runs a simulation again
and again, the `analysts` submit and read jobs, and `troubles` befall the cluster. Then a calm demands
progress. They all write down what they see in a `record`, which the `judge` holds to the promises.
"""
