package io.stillframe.backup.jobs;

/** The collection at the URI is known to have had the cluster's state at this time. */
public record Sighting(String uri, String cluster, long asOf) {}
