FROM eclipse-temurin:17-jdk AS build
WORKDIR /source
COPY . .
RUN ./mvnw -B -q -DskipTests -Pdistribution -pl cli -am package \
  && mkdir /opt/stagewrite \
  && tar -xzf cli/target/stagewrite-*.tar.gz -C /opt/stagewrite --strip-components=1

FROM eclipse-temurin:17-jdk
COPY --from=build /opt/stagewrite /opt/stagewrite
ENV PATH=/opt/stagewrite/bin:$PATH
# Unpacks the native libraries and records the class data archives, so the root file system can be read-only.
RUN stagewrite --prepare
USER 10001
ENTRYPOINT ["stagewrite"]
