# One large upload closed ordinary devices

**Found by:** the cluster simulator, seed 93 at commit de0bbf57.

**Symptom:** A gateway closed an ordinary device for `max_buffered_bytes` while another client sent a packet larger than that budget.

**Cause:** Since entry 259, the oldest growing frame was closed last, whatever its size. If it exceeded the budget, alone or with
unsent output, every connection with a few bytes of input was closed first, and then the upload too. The Kafka budget shares that code.

**Fix:** A frame that cannot fit gets no priority. Growing frames also rank behind the connections that would otherwise be closed
last, up to an eighth of the budget.

**Test:** `BufferBudgetTest.shouldKeepSmallIncompletePacketWhenUploadExceedsLimit`.
