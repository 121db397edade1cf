package dev.stagewrite.systemtests.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.Table;
import org.junit.jupiter.api.Test;

/** Enforces the dependency rules of docs/architecture.md on the compiled classes. */
class DependencyTest {
  private static final String SQL_PACKAGES =
      "syntax|analysis|rewrite|guard|arithmetic|order|relation|pipeline";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.stagewrite");

  @Test
  void modulesDependTowardCore() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("core")
        .definedBy("dev.stagewrite.core..")
        .layer("query")
        .definedBy("dev.stagewrite.query..")
        .layer("cluster")
        .definedBy("dev.stagewrite.cluster..")
        .layer("store")
        .definedBy("dev.stagewrite.store..")
        .layer("cli")
        .definedBy("dev.stagewrite.cli..")
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .whereLayer("store")
        .mayNotAccessAnyLayer()
        .whereLayer("query")
        .mayOnlyAccessLayers("core")
        .whereLayer("cluster")
        .mayOnlyAccessLayers("core", "query")
        .check(CLASSES);
  }

  private static String formatQueryPackages(String... names) {
    return "dev.stagewrite.query.[" + String.join("|", names) + "]..";
  }

  @Test
  void sqlPipelineDependsOnlyOnTheEngine() {
    noClasses()
        .that()
        .resideInAPackage(formatQueryPackages(SQL_PACKAGES))
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("dev.stagewrite.query..")
                .and(
                    JavaClass.Predicates.resideOutsideOfPackage(
                        formatQueryPackages(SQL_PACKAGES, "engine|fraction|type"))))
        .check(CLASSES);
  }

  @Test
  void batchesRunTheStoredPlanWithoutRewriting() {
    noClasses()
        .that()
        .resideInAPackage(
            formatQueryPackages("execution|exchange|fetch|scan|sink|encoder|plan|engine"))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(formatQueryPackages(SQL_PACKAGES, "planner"))
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycle() {
    slices().matching("dev.stagewrite.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void onlyQueryModuleUsesDuckDb() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.stagewrite.query..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.duckdb..")
        .check(CLASSES);
  }

  @Test
  void onlyProtocolPackagesMoveVersionPointer() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "dev.stagewrite.core.job",
            "dev.stagewrite.core.commit",
            "dev.stagewrite.core.maintenance")
        .should()
        .callMethod(Table.class, "applyUpdate", PointerUpdate.class)
        .check(CLASSES);
  }

  @Test
  void onlyMaintenanceDeletesObjects() {
    noClasses()
        .that()
        .resideOutsideOfPackages("dev.stagewrite.core.storage", "dev.stagewrite.core.maintenance")
        .should()
        .callMethodWhere(
            DescribedPredicate.describe(
                "ObjectStore.deleteObjects",
                (JavaMethodCall call) ->
                    call.getName().equals("deleteObjects")
                        && call.getTargetOwner().isAssignableTo(ObjectStore.class)))
        .check(CLASSES);
  }
}
