# For an accounts service on this machine that runs with "--metrics 127.0.0.1:9750".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: larchway # the rules expect this name
    static_configs:
      - targets: ["127.0.0.1:9750"]
