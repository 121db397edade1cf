package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobLimits;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;

/**
 * The configuration of one coordinator.
 *
 * @param stateStore the store of {@code statePrefix}, which jobs need not be allowed to access
 * @param statePrefix where all coordinators of the cluster keep their lease and job registry
 * @param name the {@code host:port} at which standbys reach it; no other running coordinator has it
 * @param defaultLimits the limits of a job that sets none
 */
public record CoordinatorSettings(
    ObjectStore stateStore, Location statePrefix, String name, JobLimits defaultLimits) {}
