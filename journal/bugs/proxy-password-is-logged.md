# A proxy's password was logged

**Found by** typing proxy settings as people do. Version 0.6.0 has it too.

**How it showed.** With `HTTP_PROXY=svc_backup:PASSWORD@proxy:3128`, a command that used S3 printed a stack trace with the whole value.
Nodes make their S3 clients in the same way.

**Cause.** The AWS SDK parses that variable whenever a builder for an HTTP client is made, even one that is then told to ignore it. It
knows no proxy without a scheme, and logs the exception.

**Fix.** That logger is off. `Proxies` reads the variables, accepts this form, and refuses a bad one without repeating it.

**Test.** `ProxyPasswordTest`.
