# HTTP reads of records with zero bytes still stopped the serving node

**Found by** a model tester, who attacked [the budget of responses](3151-listings-exhaust-heap.md): eight readers of 2 MB records of zeros ended a node of 256 MiB.

**Causes.** JSON writes a control character as six bytes, the document was copied four times, and a page grew with the number of nodes.

**Fix.** A large value with many control characters is sent in Base64. The document is written as bytes. A page asks eight nodes at a time, and takes no further node's records beyond 4 MiB.

**Test.** `BytesTest`. The page's bound has only the tester's script.
