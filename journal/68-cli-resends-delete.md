# The command sent a DELETE twice

**Found by:** the tester of the operator's tools (a model).

**Symptom:** When the connection closed before the response, `device delete-session` was repeated, and deleted the device's new
session with its command.

**Cause:** `HttpURLConnection` repeats such a request, and `sun.net.http.retryPost` switches that off only for POST.

**Fix:** Every request other than GET uses fixed-length streaming, which is never repeated. In that mode the JDK discards the body
of a 401, so the client words that error itself.

**Test:** `ApiClientTest.shouldSendChangeOnceIfConnectionClosesBeforeResponse`.
