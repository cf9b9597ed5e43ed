# A store's proxy and private authority were ignored

**Found by** a script that imitates a public report about another backup tool.

**How it showed.** `HTTPS_PROXY`, domains in `NO_PROXY` and `AWS_CA_BUNDLE` had no effect.

**Cause.** The SDK for Java does not read them as the AWS command line does.

**Fix.** We read them, and set up its HTTP client. See [real buckets and shares](../real-buckets.md).

**Test.** `AwsSettingsTest`.
